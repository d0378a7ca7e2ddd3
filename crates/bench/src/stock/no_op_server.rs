//! A server that acknowledges every push and discards its pack: the floor for a real `git push`.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Method, Request, Response};
use parking_lot::Mutex;
use refquorum_git::{pkt_line, receive_pack};
use refquorum_types::{ObjectFormat, ObjectId};

use super::local_server::LocalServer;
use crate::ref_table::MAIN_REF;

/// Advertises the values that were last pushed, so that Git sends the same pack as to a real server.
pub struct NoOpServer(LocalServer);

impl NoOpServer {
    pub fn start_server(main_oid: ObjectId) -> Result<Self> {
        let refs = Arc::new(Mutex::new(BTreeMap::from([(MAIN_REF.to_owned(), main_oid)])));
        LocalServer::start_server(1, move |request| {
            std::future::ready(answer_request(&mut refs.lock(), &request))
        })
        .map(Self)
    }

    pub fn get_repository_url(&self) -> String {
        format!("{}/no-op.git", self.0.get_url())
    }
}

fn answer_request(
    refs: &mut BTreeMap<String, ObjectId>,
    request: &Request<Bytes>,
) -> Result<Response<Bytes>> {
    let mut body = Vec::new();
    let content_type = if request.method() == Method::GET {
        let mut lines = refs.iter().map(|(name, oid)| (name.as_str(), oid));
        receive_pack::encode_advertisement_start(&mut body, ObjectFormat::Sha1, lines.next());
        lines.for_each(|(name, oid)| receive_pack::encode_ref_line(&mut body, name, oid));
        pkt_line::encode_flush(&mut body);
        "application/x-git-receive-pack-advertisement"
    } else {
        let push = receive_pack::PushParser::new(ObjectFormat::Sha1).parse_body(request.body())?;
        let push = push.context("the push request is incomplete")?;
        for command in &push.commands {
            refs.extend(
                command.new_oid.map(|oid| (String::from_utf8_lossy(&command.name).into_owned(), oid)),
            );
        }
        let results = push.commands.iter().map(|command| (command.name.as_slice(), Ok(())));
        receive_pack::encode_report(&mut body, &push.capabilities, Ok(()), results);
        "application/x-git-receive-pack-result"
    };
    Ok(Response::builder().header("content-type", content_type).body(body.into())?)
}
