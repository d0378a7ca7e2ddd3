//! The server side of `git fetch`, protocol versions 0 and 2, over stateless HTTP.
//!
//! Parse the body with [`parse_request`], take a snapshot of the refs that the request selects, and answer.

mod fetch;
mod list_record;
mod negotiation;
mod refs;
mod request;
mod response;
mod shallow;

pub use fetch::FetchRequest;
pub use fetch::expand_ref_name;
pub use list_record::ListRecord;
pub use refs::{
    ListRefsRequest, RefSelection, RefSnapshot, encode_peeled_ref, encode_v0_advertisement,
    encode_v0_advertisement_start, encode_v0_ref, encode_v2_advertisement,
};
pub use request::{Request, WantMeter, parse_request};
pub use response::FetchResponse;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProtocolVersion {
    /// Also answers a request for version 1.
    #[default]
    V0,
    V2,
}

impl ProtocolVersion {
    /// Interprets the `Git-Protocol` header.
    pub fn from_header(value: Option<&[u8]>) -> Self {
        let mut parameters = value.unwrap_or_default().split(|byte| *byte == b':');
        if parameters.any(|parameter| parameter.trim_ascii() == b"version=2") { Self::V2 } else { Self::V0 }
    }
}
