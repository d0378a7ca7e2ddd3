//! The server side of `git fetch`, protocol versions 0 and 2.
use crate::*;
use refquorum_types::{ObjectFormat, ObjectId, RefTarget};
use std::io::Write;
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProtocolVersion {
    V0,
    V2,
}
impl ProtocolVersion {
    /// Interprets the `Git-Protocol` header.
    pub fn from_header(value: Option<&[u8]>) -> Self {
        todo!()
    }
}
/// One atomic view of refs. It must cover the request's [`RefSelection`].
pub trait RefSnapshot {
    /// Returns the full name of the default branch, which `HEAD` points to.
    fn get_head_name(&self) -> &str;
    fn find_ref(&self, name: &str) -> Option<RefTarget>;
    /// Visits the refs whose name starts with the byte prefix `prefix`, in byte order.
    fn visit_refs(&self, prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget));
}
/// The refs that a request reads. If it is empty, the request needs no barrier.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RefSelection {
    pub includes_head: bool,
    pub names: Vec<String>,
    /// Byte prefixes, sorted and disjoint. Each starts with `refs/`.
    pub prefixes: Vec<String>,
}
impl RefSelection {
    pub fn is_empty(&self) -> bool {
        !self.includes_head && self.names.is_empty() && self.prefixes.is_empty()
    }
}
/// Appends the complete v0 discovery response.
pub fn encode_v0_advertisement(output: &mut Vec<u8>, format: ObjectFormat, refs: &dyn RefSnapshot) {
    todo!()
}
/// Appends the complete v2 discovery response, which lists no refs.
pub fn encode_v2_advertisement(output: &mut Vec<u8>, format: ObjectFormat) {
    todo!()
}
#[derive(Debug)]
pub enum Request {
    /// A body of `0000`. The response is empty.
    Probe,
    ListRefs(ListRefsRequest),
    Fetch(FetchRequest),
}
/// Parses a complete, decompressed request body.
pub fn parse_request(version: ProtocolVersion, format: ObjectFormat, body: &[u8]) -> Result<Request> {
    todo!()
}
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ListRefsRequest {}
impl ListRefsRequest {
    pub fn get_ref_selection(&self) -> RefSelection {
        todo!()
    }
    pub fn encode_response(&self, output: &mut Vec<u8>, refs: &dyn RefSnapshot) {
        todo!()
    }
}
#[derive(Debug)]
pub struct FetchRequest {}
impl FetchRequest {
    pub fn get_ref_selection(&self) -> RefSelection {
        todo!()
    }
    /// Returns the oids to pin until the response ends. Some may not be stored, which is not an error here.
    pub fn list_pin_oids(&self, refs: &dyn RefSnapshot) -> Vec<ObjectId> {
        todo!()
    }
    /// Returns whether the whole response costs only a few object lookups and is small.
    pub fn is_cheap(&self, refs: &dyn RefSnapshot) -> bool {
        todo!()
    }
    /// Negotiates. Every error in the request, such as [`Error::UnknownWant`], is raised here: send it with [`pkt_line::encode_error`].
    pub fn prepare_response(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
    ) -> Result<FetchResponse> {
        todo!()
    }
}
pub struct FetchResponse {}
impl FetchResponse {
    pub fn has_pack(&self) -> bool {
        todo!()
    }
    /// Streams the response. A failure is sent on side-band 3 if possible, and returned for logging.
    pub fn write_response(&self, reader: &ObjectReader<'_>, output: &mut dyn Write) -> Result<()> {
        todo!()
    }
}
