//! An upload-pack request gets a response or an error that blames the request.
#![no_main]

use std::sync::LazyLock;

use refquorum_fuzz::{FORMAT, Repository};
use refquorum_git::upload_pack::{ProtocolVersion, RefSnapshot, Request, parse_request};
use refquorum_types::RefTarget;

static REPOSITORY: LazyLock<Repository> = LazyLock::new(Repository::create_sample);

struct Refs([(&'static str, RefTarget); 2]);

impl RefSnapshot for Refs {
    fn get_head_name(&self) -> &str {
        self.0[0].0
    }

    fn find_ref(&self, name: &str) -> Option<RefTarget> {
        self.0.iter().find(|entry| entry.0 == name).map(|entry| entry.1)
    }

    fn visit_refs(&self, prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget)) {
        self.0
            .iter()
            .filter(|entry| entry.0.starts_with(prefix))
            .for_each(|entry| visit_ref(entry.0, &entry.1));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let ([.., commit, tag], reader) = (REPOSITORY.oids, REPOSITORY.get_reader());
    let refs = Refs([
        ("refs/heads/m", RefTarget { oid: commit, peeled: None }),
        ("refs/tags/v", RefTarget { oid: tag, peeled: Some(commit) }),
    ]);
    let body = REPOSITORY.encode_packets(input);
    for version in [ProtocolVersion::V0, ProtocolVersion::V2] {
        let result = parse_request(version, FORMAT, &body).and_then(|request| match request {
            Request::Probe => Ok(()),
            Request::ListRefs(request) => {
                request.get_ref_selection();
                request.encode_head(&mut Vec::new(), &refs);
                Ok(())
            }
            Request::Fetch(request) => {
                _ = (request.get_ref_selection(), request.list_pin_oids(&refs), request.is_cheap());
                request.prepare_response(&reader, &refs)?.write_response(&reader, &mut Vec::new())
            }
        });
        if let Err(error) = result {
            assert!(error.is_client_error(), "{error}");
            refquorum_git::pkt_line::encode_error(&mut Vec::new(), error);
        }
    }
});
