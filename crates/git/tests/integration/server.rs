//! A minimal smart HTTP server on a loopback port, so that the real client can drive the protocol code.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use refquorum_git::receive_pack::{self, HaveList, PushParser};
use refquorum_git::upload_pack::{self, ProtocolVersion, RefSelection, RefSnapshot, Request};
use refquorum_git::{EntrySource, pkt_line};
use refquorum_types::{ObjectFormat, RefName, RefTarget};

use crate::support::{Repository, count_pack_objects};

const HEAD_NAME: &str = "refs/heads/main";

pub struct Snapshot(pub BTreeMap<String, RefTarget>);

impl RefSnapshot for Snapshot {
    fn get_head_name(&self) -> &str {
        HEAD_NAME
    }

    fn find_ref(&self, name: &str) -> Option<RefTarget> {
        self.0.get(name).copied()
    }

    fn visit_refs(&self, prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget)) {
        self.0
            .iter()
            .filter(|(name, _)| name.starts_with(prefix))
            .for_each(|(name, target)| visit_ref(name, target));
    }
}

/// Returns only the selected refs, so that an incomplete selection fails the test.
pub fn take_snapshot(repository: &Repository, selection: &RefSelection) -> Snapshot {
    let mut refs = repository.refs.read().clone();
    refs.retain(|name, _| {
        (selection.includes_head && name == HEAD_NAME)
            || selection.names.contains(name)
            || selection.prefixes.iter().any(|prefix| name.starts_with(prefix))
    });
    Snapshot(refs)
}

pub fn answer_upload_pack(repository: &Repository, version: ProtocolVersion, body: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    let result =
        upload_pack::parse_request(version, repository.get_object_format(), body).and_then(|request| {
            match request {
                Request::Probe => {}
                Request::ListRefs(request) => request
                    .encode_response(&mut output, &take_snapshot(repository, &request.get_ref_selection())),
                Request::Fetch(request) => {
                    let refs = take_snapshot(repository, &request.get_ref_selection());
                    let reader = repository.get_reader();
                    request.prepare_response(&reader, &refs)?.write_response(&reader, &mut output).unwrap();
                }
            }
            Ok(())
        });
    if let Err(error) = result {
        pkt_line::encode_error(&mut output, error);
    }
    output
}

/// The URL path `/scoped` gets a push advertisement of only the default branch and `.have` lines.
pub struct Server {
    pub repository: Repository,
    pub url: String,
    pub last_push_object_count: AtomicU32,
}

impl Server {
    pub fn start_server(format: ObjectFormat) -> Arc<Self> {
        // Proxies of other test processes still connect to the ports of their stopped nodes on 127.0.0.1.
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server =
            Arc::new(Self { repository: Repository::new(format), url, last_push_object_count: 0.into() });
        let weak_server = Arc::downgrade(&server);
        std::thread::spawn(move || {
            while let (Ok((stream, _)), Some(server)) = (listener.accept(), weak_server.upgrade()) {
                server.handle_connection(stream).unwrap();
            }
        });
        server
    }

    fn handle_connection(&self, mut stream: TcpStream) -> io::Result<()> {
        let (head, body) = read_request(&mut BufReader::new(&stream))?;
        let version = ProtocolVersion::from_header(find_header(&head, "git-protocol").map(str::as_bytes));
        let format = self.repository.get_object_format();
        let is_push = head.lines().next().unwrap().contains("git-receive-pack");
        let is_discovery = head.starts_with("get ");
        let mut output = Vec::new();
        match (is_discovery, is_push, version) {
            (true, true, _) => self.advertise_push_refs(&mut output, head.starts_with("get /scoped")),
            (true, false, ProtocolVersion::V2) => upload_pack::encode_v2_advertisement(&mut output, format),
            (true, false, ProtocolVersion::V0) => upload_pack::encode_v0_advertisement(
                &mut output,
                format,
                &Snapshot(self.repository.refs.read().clone()),
            ),
            (false, true, _) => self.receive_push(&mut output, &body),
            (false, false, _) => output = answer_upload_pack(&self.repository, version, &body),
        }
        let service = if is_push { "receive" } else { "upload" };
        let phase = if is_discovery { "advertisement" } else { "result" };
        let head = format!(
            "HTTP/1.1 200 OK\r\nContent-Type: application/x-git-{service}-pack-{phase}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
            output.len()
        );
        stream.write_all(&[head.as_bytes(), &output].concat())
    }

    fn advertise_push_refs(&self, output: &mut Vec<u8>, is_scoped: bool) {
        let refs = self.repository.refs.read();
        let mut lines = refs
            .iter()
            .filter(|(name, _)| !is_scoped || *name == HEAD_NAME)
            .map(|(name, target)| (name.as_str(), &target.oid));
        receive_pack::encode_advertisement_start(output, self.repository.get_object_format(), lines.next());
        lines.for_each(|(name, oid)| receive_pack::encode_ref_line(output, name, oid));
        if is_scoped {
            let haves =
                HaveList::build_list(&self.repository.get_reader(), &refs[HEAD_NAME].oid, None).unwrap();
            output.extend_from_slice(&haves.get_dense_lines());
        }
        pkt_line::encode_flush(output);
    }

    fn receive_push(&self, output: &mut Vec<u8>, body: &[u8]) {
        let mut parser = PushParser::new(self.repository.get_object_format());
        let request =
            (0..=body.len()).find_map(|length| parser.parse_body(&body[..length]).unwrap()).unwrap();
        let mut unpack_error = None;
        if request.expects_pack() {
            let pack = &body[request.pack_offset..];
            self.last_push_object_count.store(count_pack_objects(pack), Ordering::Relaxed);
            unpack_error = self.repository.store_pack(pack.into()).err().map(|error| error.to_string());
        }
        let results = request.commands.iter().map(|command| {
            let result = match RefName::parse_bytes(&command.name) {
                _ if unpack_error.is_some() => Err("unpacker error"),
                _ if request.push_options == [b"reject"] => Err("rejected by\noption"),
                Err(_) => Err("invalid name"),
                Ok(name) => {
                    let mut refs = self.repository.refs.write();
                    match command.new_oid {
                        Some(oid) => refs.insert(
                            name.to_string(),
                            self.repository.get_reader().peel_object(&oid).unwrap().1,
                        ),
                        None => refs.remove(name.as_str()),
                    };
                    Ok(())
                }
            };
            (&command.name[..], result)
        });
        receive_pack::encode_report(
            output,
            &request.capabilities,
            unpack_error.as_deref().map_or(Ok(()), Err),
            results,
        );
    }
}

fn find_header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

/// Returns the lowercase request head and the decoded body.
fn read_request(input: &mut impl BufRead) -> io::Result<(String, Vec<u8>)> {
    let mut head = String::new();
    while input.read_line(&mut head)? > 2 {}
    head.make_ascii_lowercase();
    let mut body = Vec::new();
    input
        .take(find_header(&head, "content-length").map_or(0, |length| length.parse().unwrap()))
        .read_to_end(&mut body)?;
    let mut has_more_chunks = find_header(&head, "transfer-encoding").is_some();
    while has_more_chunks {
        let mut line = String::new();
        input.read_line(&mut line)?;
        has_more_chunks =
            input.take(u64::from_str_radix(line.trim(), 16).unwrap()).read_to_end(&mut body)? > 0;
        input.read_line(&mut line)?;
    }
    if find_header(&head, "content-encoding").is_some() {
        flate2::read::GzDecoder::new(&std::mem::take(&mut body)[..]).read_to_end(&mut body)?;
    }
    Ok((head, body))
}
