//! The encoding of stored values and peer messages.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    postcard::to_extend(value, &mut bytes).expect("encoding into a vector cannot fail");
    bytes
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes_exact(bytes).map_err(|error| {
        let message = format!("cannot decode {}: {error}", std::any::type_name::<T>());
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}
