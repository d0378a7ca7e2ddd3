//! Copies the data of the seats that this node gains, and removes the data of those that it loses.

pub(crate) mod copier;
pub(crate) mod export;
pub(crate) mod history_copy;
pub(crate) mod import;
pub(crate) mod receipt_copy;
pub(crate) mod removed_groups;
pub(crate) mod seats;
