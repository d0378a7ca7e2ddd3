//! The operations on a branch on which changes land.

use refquorum_bench::Outcome;
use refquorum_bench::protocol;
use refquorum_git::pkt_line::{encode_flush, encode_line};
use refquorum_types::ObjectId;
use serde_json::json;

use super::{JsonObject, RECEIVE_PACK_HEADERS, Remote, classify_outcome, parse_json, parse_oid};
use crate::history::{Change, Request, Response};
use crate::http::{HttpRequest, format_message};
use crate::landing::read_log;

fn parse_landed_oid(text: &str) -> Result<Response, Response> {
    let oid = ObjectId::from_hex(text.as_bytes());
    oid.map(|oid| Response::Landed(oid.to_string()))
        .map_err(|_| Response::Invalid(format!("the answer {text:?} names no landed oid")))
}

impl Remote<'_> {
    /// Pushes to `refs/land/BRANCH`, which takes no key.
    pub fn push_change(&self, change: &Change, pack: &[u8]) -> Response {
        let Change { ref_name, source_oid, method, message, .. } = change;
        let (land_name, mut body) = (ref_name.replacen("refs/heads/", "refs/land/", 1), Vec::new());
        let capabilities = "report-status side-band-64k push-options";
        encode_line(&mut body, format_args!("{:040} {source_oid} {land_name}\0 {capabilities}", 0));
        encode_flush(&mut body);
        encode_line(&mut body, format_args!("method={method}"));
        if method != "rebase" {
            encode_line(&mut body, format_args!("message={message}"));
        }
        encode_flush(&mut body);
        body.extend_from_slice(pack);
        self.record_operation("landing push", Request::LandChange(change.clone()), || {
            let body = self.post_service("git-receive-pack", RECEIVE_PACK_HEADERS, body)?;
            match protocol::parse_push_response(200, &body, 1) {
                Ok(Outcome::Acknowledged) => {
                    let text = format_message(&body);
                    let rest = text.split_once(&format!("Landed on {ref_name} as "));
                    parse_landed_oid(rest.and_then(|(_, rest)| rest.lines().next()).unwrap_or(&text))
                }
                outcome => Ok(classify_outcome(outcome, &body)),
            }
        })
    }

    /// The repository must have the source.
    pub fn post_change(&self, change: &Change) -> Response {
        let body = json!({
            "target": change.ref_name, "source_oid": change.source_oid, "method": change.method,
            "message": (change.method != "rebase").then_some(&change.message), "idempotency_key": change.key,
        });
        self.record_operation("landing request", Request::LandChange(change.clone()), || {
            let body =
                self.send_request(&HttpRequest::from_json("POST", self.get_api_path("/merges"), &body))?;
            parse_landed_oid(&parse_json::<JsonObject>(&body)?.oid)
        })
    }

    pub fn read_log(&self, ref_name: &str) -> Response {
        self.record_operation("log", Request::ReadLog { ref_name: ref_name.into() }, || {
            let lookup = self.look_up_ref(ref_name);
            let Some(oid) = lookup.find_ref_value(ref_name).ok_or(lookup)? else {
                return Ok(Response::Log(Vec::new()));
            };
            let pack = self.fetch_pack(parse_oid(&oid), false)?;
            let log = read_log(parse_oid(&oid), |oid| pack.get_object(oid).ok().cloned());
            log.map(Response::Log)
                .ok_or_else(|| Response::Invalid(format!("{oid} reaches a malformed object")))
        })
    }
}
