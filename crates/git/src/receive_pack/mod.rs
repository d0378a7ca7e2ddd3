//! The server side of `git push`.
use crate::*;
use refquorum_types::{ObjectFormat, ObjectId};
/// One ref update. `None` stands for the zero oid. `name` is not validated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
    pub name: Vec<u8>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities {
    pub report_status: bool,
    pub side_band: bool,
    pub atomic: bool,
    pub push_options: bool,
    pub quiet: bool,
}
/// Everything before the pack. `commands` is empty for Git's probe request, `0000`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PushRequest {
    pub commands: Vec<Command>,
    pub capabilities: Capabilities,
    pub shallow_oids: Vec<ObjectId>,
    pub push_options: Vec<Vec<u8>>,
    /// Offset of the pack in the request body.
    pub pack_offset: usize,
}
impl PushRequest {
    pub fn expects_pack(&self) -> bool {
        self.commands.iter().any(|command| command.new_oid.is_some())
    }
}
pub struct PushParser {}
impl PushParser {
    pub fn new(format: ObjectFormat) -> Self {
        todo!()
    }
    /// Call with the whole body received so far; parsing resumes where it stopped. `None` means incomplete.
    pub fn parse_body(&mut self, body: &[u8]) -> Result<Option<PushRequest>> {
        todo!()
    }
}
/// Appends the complete response. `results` has each command's name and `Ok` or its `ng` reason.
pub fn encode_report<'a>(
    output: &mut Vec<u8>,
    capabilities: &Capabilities,
    unpack_result: Result<(), &str>,
    results: impl IntoIterator<Item = (&'a [u8], Result<(), &'a str>)>,
) {
    todo!()
}
/// Appends a fatal message that ends the response without any `ok` or `ng` line.
pub fn encode_fatal_message(output: &mut Vec<u8>, capabilities: &Capabilities, message: &str) {
    todo!()
}
/// Appends the service line, a flush and the first ref line with the capabilities. `first_ref` is `None` only without refs.
/// Continue with [`encode_ref_line`] and [`HaveList`] lines, and end with [`pkt_line::encode_flush`].
pub fn encode_advertisement_start(
    output: &mut Vec<u8>,
    format: ObjectFormat,
    first_ref: Option<(&str, &ObjectId)>,
) {
    todo!()
}
pub fn encode_ref_line(output: &mut Vec<u8>, name: &str, oid: &ObjectId) {
    todo!()
}
/// Encoded `.have` lines for the history of one tip.
pub struct HaveList {}
impl HaveList {
    /// `previous` is the list of an earlier tip of the same branch, which makes the update cheap.
    pub fn build_list(
        reader: &ObjectReader<'_>,
        tip: &ObjectId,
        previous: Option<&HaveList>,
    ) -> Result<Self> {
        todo!()
    }
    pub fn get_tip(&self) -> ObjectId {
        todo!()
    }
    /// About 4 KB. Use when the advertisement already lists a ref of the token's own scope.
    pub fn get_sparse_lines(&self) -> bytes::Bytes {
        todo!()
    }
    /// Every recent commit (100 KB or more). Use otherwise: a depth-1 clone has only one commit that can match.
    pub fn get_dense_lines(&self) -> bytes::Bytes {
        todo!()
    }
}
