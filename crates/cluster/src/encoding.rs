//! The encoding of stored values and peer messages.

pub(crate) use refquorum_types::encoding::{decode_for_update, decode_prefix, decode_value, encode_value};
