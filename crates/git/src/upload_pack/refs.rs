//! Ref discovery: the advertisements and `ls-refs`.

use refquorum_types::{ObjectFormat, RefTarget};

use crate::advertisement::{AGENT, append_oid, encode_first_ref_line, encode_ref_line, encode_service_line};
use crate::pkt_line::{encode_flush, encode_line, encode_packet};

const V0_CAPABILITIES: &str = "multi_ack_detailed no-done side-band-64k thin-pack ofs-delta include-tag no-progress \
    shallow deepen-since deepen-not deepen-relative filter allow-tip-sha1-in-want allow-reachable-sha1-in-want";
pub(super) const HEAD: &str = "HEAD";
pub(super) const ALL_REFS_PREFIX: &str = "refs/";

/// One atomic view of refs. It must cover the request's [`RefSelection`].
pub trait RefSnapshot {
    /// Returns the full name of the default branch, which `HEAD` points to.
    fn get_head_name(&self) -> &str;
    fn find_ref(&self, name: &str) -> Option<RefTarget>;
    /// Visits the refs whose name starts with the byte prefix `prefix`, in byte order.
    fn visit_refs(&self, prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget));
}

/// The refs that a request reads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RefSelection {
    /// The request reads the default branch.
    pub includes_head: bool,
    pub names: Vec<String>,
    /// Byte prefixes, sorted and disjoint. Each starts with `refs/`.
    pub prefixes: Vec<String>,
}

/// Appends the complete v0 discovery response.
pub fn encode_v0_advertisement(output: &mut Vec<u8>, format: ObjectFormat, refs: &dyn RefSnapshot) {
    let mut has_refs = false;
    refs.visit_refs(ALL_REFS_PREFIX, &mut |name, target| match std::mem::replace(&mut has_refs, true) {
        true => encode_v0_ref(output, name, target),
        false => encode_v0_advertisement_start(output, format, refs, Some((name, target))),
    });
    if !has_refs {
        encode_v0_advertisement_start(output, format, refs, None);
    }
    encode_flush(output);
}

/// Appends the v0 discovery response up to and including `first_ref`, which is `None` only without refs.
/// Continue with [`encode_v0_ref`], and end with a flush.
pub fn encode_v0_advertisement_start(
    output: &mut Vec<u8>,
    format: ObjectFormat,
    refs: &dyn RefSnapshot,
    first_ref: Option<(&str, &RefTarget)>,
) {
    encode_service_line(output, "git-upload-pack");
    let Some((name, target)) = first_ref else {
        return encode_first_ref_line(output, format, None, V0_CAPABILITIES);
    };
    let head_name = refs.get_head_name();
    if let Some(head) = refs.find_ref(head_name) {
        let capabilities = format_args!("{V0_CAPABILITIES} symref=HEAD:{head_name}");
        encode_first_ref_line(output, format, Some((HEAD, &head.oid)), capabilities);
        encode_ref_line(output, name, &target.oid);
    } else {
        encode_first_ref_line(output, format, Some((name, &target.oid)), V0_CAPABILITIES);
    }
    encode_peeled_line(output, name, target);
}

/// Appends the line of a ref, and for an annotated tag the line `NAME^{}`.
pub fn encode_v0_ref(output: &mut Vec<u8>, name: &str, target: &RefTarget) {
    encode_ref_line(output, name, &target.oid);
    encode_peeled_line(output, name, target);
}

fn encode_peeled_line(output: &mut Vec<u8>, name: &str, target: &RefTarget) {
    if let Some(peeled) = target.peeled {
        encode_line(output, format_args!("{peeled} {name}^{{}}"));
    }
}

/// Appends the line of a ref for an `ls-refs` request with `peel`.
pub fn encode_peeled_ref(output: &mut Vec<u8>, name: &str, target: &RefTarget) {
    match target.peeled {
        None => encode_ref_line(output, name, &target.oid),
        Some(peeled) => encode_packet(output, |payload| {
            append_oid(payload, &target.oid);
            [" ", name, " peeled:"].iter().for_each(|text| payload.extend_from_slice(text.as_bytes()));
            append_oid(payload, &peeled);
            payload.push(b'\n');
        }),
    }
}

/// Appends the complete v2 discovery response, which lists no refs.
pub fn encode_v2_advertisement(output: &mut Vec<u8>, format: ObjectFormat) {
    encode_line(output, "version 2");
    encode_line(output, format_args!("agent={AGENT}"));
    encode_line(output, "ls-refs=unborn");
    encode_line(output, "fetch=shallow filter wait-for-done");
    encode_line(output, "server-option");
    encode_line(output, format_args!("object-format={}", format.as_str()));
    encode_flush(output);
}

/// Equal requests get equal responses from one snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ListRefsRequest {
    pub(super) includes_peeled: bool,
    pub(super) includes_symrefs: bool,
    pub(super) includes_unborn: bool,
    includes_head: bool,
    prefixes: Vec<String>,
}

impl ListRefsRequest {
    /// Reduces the `ref-prefix` arguments to sorted, disjoint prefixes that can match a ref.
    pub(super) fn set_prefixes(&mut self, mut prefixes: Vec<&[u8]>) {
        if prefixes.is_empty() {
            prefixes.push(b"");
        }
        self.includes_head = prefixes.iter().any(|prefix| HEAD.as_bytes().starts_with(prefix));
        prefixes.sort_unstable();
        for prefix in prefixes {
            // A prefix that ends inside a character is shortened. The protocol allows listing more refs.
            let prefix = prefix.utf8_chunks().next().map_or("", |chunk| chunk.valid());
            let prefix = if ALL_REFS_PREFIX.starts_with(prefix) { ALL_REFS_PREFIX } else { prefix };
            if prefix.starts_with(ALL_REFS_PREFIX) {
                self.prefixes.push(prefix.into());
            }
        }
        self.prefixes.sort_unstable();
        self.prefixes.dedup_by(|prefix, shorter_prefix| prefix.starts_with(shorter_prefix.as_str()));
    }

    pub fn get_ref_selection(&self) -> RefSelection {
        RefSelection { includes_head: self.includes_head, names: Vec::new(), prefixes: self.prefixes.clone() }
    }

    pub fn includes_peeled(&self) -> bool {
        self.includes_peeled
    }

    /// Appends the line of `HEAD`, if it is requested. It starts the response.
    pub fn encode_head(&self, output: &mut Vec<u8>, refs: &dyn RefSnapshot) {
        if self.includes_head {
            let head_name = refs.get_head_name();
            match refs.find_ref(head_name) {
                Some(head) if self.includes_symrefs => {
                    encode_line(output, format_args!("{} HEAD symref-target:{head_name}", head.oid))
                }
                Some(head) => encode_ref_line(output, HEAD, &head.oid),
                None if self.includes_unborn && self.includes_symrefs => {
                    encode_line(output, format_args!("unborn HEAD symref-target:{head_name}"))
                }
                None => {}
            }
        }
    }

    pub fn encode_response(&self, output: &mut Vec<u8>, refs: &dyn RefSnapshot) {
        self.encode_head(output, refs);
        for prefix in &self.prefixes {
            refs.visit_refs(prefix, &mut |name, target| match self.includes_peeled {
                true => encode_peeled_ref(output, name, target),
                false => encode_ref_line(output, name, &target.oid),
            });
        }
        encode_flush(output);
    }
}
