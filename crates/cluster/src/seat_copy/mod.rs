//! Copies the data of the seats that this node gains, and removes the data of those that it loses.

pub(crate) mod copier;
pub(crate) mod export;
pub(crate) mod import;
pub(crate) mod removed_groups;
pub(crate) mod seats;
pub(crate) mod table_copy;
pub(crate) mod version_6;
