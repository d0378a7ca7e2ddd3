//! Stands in for the HTTP server: it passes a client's call to the cluster layer, or proxies it as that demands.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use refquorum_check::history::{Refs, Rejection, Request, Response, Update, matches_pattern};
use refquorum_cluster::{
    Cluster, Credential, Error, Forwarded, LostNodes, ProxiedWrite, ProxyHandler, PurgeScope, RefError,
    RefUpdate, Repository, RepositorySettings, Result, Selector, Writer,
};
use refquorum_git::object::visit_links;
use refquorum_git::{PackData, hash_object};
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, BoxFuture};
use refquorum_types::encoding::{decode_value, encode_value};
use refquorum_types::{NodeId, ObjectFormat, ObjectId, RefName, RepositoryName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::landing::{land_change, read_branch_log};
use crate::random::choose_item;

/// Only damaged files excuse such an error.
pub const INTERNAL_ERROR_PREFIX: &str = "internal error: ";
const MAX_ATTEMPT_COUNT: usize = 3;
const MAX_RETRY_COUNT: usize = 2;
const HISTORY_PAGE_LENGTHS: [usize; 3] = [1, 4, 250];
const MAX_LISTED_REPOSITORY_COUNT: usize = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub repository: String,
    pub request: Request,
    pub pack: Option<Bytes>,
    /// The pack takes the path of a large one: through a file, and fetched by the replicas.
    pub is_spooled: bool,
    /// The collection runs on all replicas, and erases the bytes from their files.
    pub erases_bytes: bool,
}

impl Call {
    pub fn new(repository: &str, request: Request) -> Self {
        Self { repository: repository.into(), request, pack: None, is_spooled: false, erases_bytes: false }
    }
}

/// The nodes that a call has passed.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    hop_count: u8,
    proxied_write: Option<ProxiedWrite>,
}

pub struct Frontend(pub Weak<Cluster>);

async fn decode_body<T: DeserializeOwned>(body: Body) -> T {
    decode_value(&body.collect().await.expect("the body is in memory").to_bytes()).expect("the body is valid")
}

pub fn parse_oid(text: &String) -> ObjectId {
    ObjectId::from_hex(text.as_ref()).expect("the workload sends valid oids")
}

impl ProxyHandler for Frontend {
    fn serve_request(
        &self,
        request: http::Request<Body>,
        hop_count: u8,
    ) -> BoxFuture<'static, http::Response<Body>> {
        let cluster = self.0.upgrade().expect("the node calls its handler");
        let origin = Origin { hop_count, proxied_write: request.extensions().get().copied() };
        let ((mut head, body), lost_nodes) = (request.into_parts(), LostNodes::default());
        lost_nodes.take_header(&mut head.headers);
        Box::pin(async move {
            let response = serve_with_losses(&cluster, &decode_body(body).await, origin, &lost_nodes).await;
            let mut response = http::Response::new(create_full_body(encode_value(&response)));
            lost_nodes.insert_header(response.headers_mut());
            response
        })
    }

    fn spawn_short_request(&self, _uri: &http::Uri, _task: BoxFuture<'static, ()>) {
        unreachable!("the simulated network has one kind of request")
    }
}

pub async fn serve_call(cluster: &Cluster, call: &Call, origin: Origin) -> Response {
    serve_with_losses(cluster, call, origin, &LostNodes::default()).await
}

async fn serve_with_losses(
    cluster: &Cluster,
    call: &Call,
    origin: Origin,
    lost_nodes: &LostNodes,
) -> Response {
    let mut result = Err(Error::Moved);
    for _ in 0..MAX_ATTEMPT_COUNT {
        if let Err(Error::Moved) = result {
            result = execute_call(cluster, call, origin, lost_nodes).await;
        }
    }
    if let Err(Error::Elsewhere(nodes)) = &result {
        result = forward_call(cluster, call, origin, nodes, lost_nodes).await;
    }
    result.unwrap_or_else(|error| {
        let message = error.to_string();
        match error {
            Error::RepositoryNotFound(_) | Error::DeletedRepositoryNotFound(_) => {
                Response::Rejected(Rejection::RepositoryNotFound, message)
            }
            Error::RepositoryExists(_) => Response::Rejected(Rejection::RepositoryExists, message),
            Error::Git(refquorum_git::Error::MissingObject { .. }) if !call.request.is_read() => {
                Response::Rejected(Rejection::MissingObject, message)
            }
            Error::Elsewhere(_) | Error::Moved | Error::NoQuorum(_) | Error::Overloaded(_) => {
                Response::Refused(message)
            }
            Error::OutcomeUnknown(_) => Response::Unknown(message),
            // The server closes its connections before it stops the node.
            _ if message.ends_with("the storage has stopped") => Response::Unknown(message),
            _ => Response::Invalid(format!("{INTERNAL_ERROR_PREFIX}{message}")),
        }
    })
}

/// Follows the rules of the server's function of this name.
async fn forward_call(
    cluster: &Cluster,
    call: &Call,
    origin: Origin,
    nodes: &[NodeId],
    lost_nodes: &LostNodes,
) -> Result<Response> {
    let (is_landing, is_write) = (matches!(call.request, Request::LandChange(_)), !call.request.is_read());
    let (mut result, mut unknown_error, mut refusal_count) = (Err(Error::Elsewhere(Vec::new())), None, 0);
    for index in 0..nodes.len() {
        let mut request = http::Request::new(create_full_body(encode_value(call)));
        origin.proxied_write.into_iter().for_each(|write| _ = request.extensions_mut().insert(write));
        if is_landing || call.request == Request::CollectGarbage {
            request.extensions_mut().insert(refquorum_cluster::UndeclaredWrite { has_receipt: is_landing });
        }
        let attempt =
            cluster.proxy.forward_request(&nodes[index..], request, origin.hop_count, is_write, lost_nodes);
        result = match attempt.await {
            Ok(Forwarded::Response(response)) if response.status().is_success() => {
                Ok(decode_body(response.into_body()).await)
            }
            Ok(Forwarded::Response(response)) => Ok(Response::Refused(response.status().to_string())),
            Ok(Forwarded::Committed(_)) => Ok(Response::Success),
            Err(error @ Error::OutcomeUnknown(_)) if is_landing => {
                unknown_error = Some(error);
                continue;
            }
            Err(error) => Err(error),
        };
        match &result {
            Ok(Response::Refused(message))
                if message.starts_with("no quorum")
                    && refusal_count < MAX_RETRY_COUNT
                    && cluster.context.may_retry_refusal(&nodes[index + 1..]) =>
            {
                refusal_count += 1;
            }
            Err(Error::NoQuorum(_)) => {}
            _ => break,
        }
    }
    unknown_error.filter(|_| !matches!(result, Ok(Response::Landed(_)))).map_or(result, Err)
}

async fn execute_call(
    cluster: &Cluster,
    call: &Call,
    origin: Origin,
    lost_nodes: &LostNodes,
) -> Result<Response> {
    let parse_name = |name: &str| RepositoryName::parse_str(name).expect("the workload sends valid names");
    let (repositories, name) = (&cluster.repositories, &parse_name(&call.repository));
    let open_repository = async || repositories.open_repository(name, origin.hop_count).await;
    let credential = Credential::for_node();
    match &call.request {
        Request::CreateRepository { default_branch } => {
            let default_branch = RefName::from_trusted(default_branch);
            let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
            repositories.create_repository(credential, name, settings).await?;
        }
        Request::DeleteRepository => repositories.delete_repository(credential, name).await?,
        Request::UndeleteRepository => _ = repositories.undelete_repository(credential, name).await?,
        Request::PurgeRepository => {
            repositories.purge_repositories(credential, name, PurgeScope::All).await?;
        }
        Request::RenameRepository { new_name } => {
            repositories.rename_repository(credential, name, &parse_name(new_name)).await?
        }
        Request::ListRepository => {
            let page =
                repositories.list_repositories(name.as_str(), None, MAX_LISTED_REPOSITORY_COUNT).await?;
            if !page.names.contains(name) {
                return Err(Error::RepositoryNotFound(name.clone()));
            }
        }
        Request::DescribeRepository => {
            let repository = open_repository().await?;
            repository.read_refs([]).await?;
            return Ok(Response::DefaultBranch(repository.get_default_branch().to_string()));
        }
        Request::ReadRefs(patterns) => {
            return read_refs(open_repository().await?, patterns).await.map(Response::Refs);
        }
        Request::UpdateRefs(transaction) => {
            let writer = Writer::new(credential, origin.proxied_write);
            return update_refs(
                cluster,
                open_repository().await?,
                (writer, credential),
                call,
                &transaction.updates,
            )
            .await;
        }
        Request::LandChange(change) => {
            let mut repository = open_repository().await?;
            repository.check_current()?;
            let pack = receive_pack(cluster, &mut repository, call, false).await?;
            return land_change(cluster, &repository, change, pack, lost_nodes).await;
        }
        Request::ReadLog { ref_name } => return read_branch_log(&open_repository().await?, ref_name).await,
        Request::Fetch { oid, .. } => return read_closure(open_repository().await?, parse_oid(oid)).await,
        Request::ReadHistory { ref_name } => {
            return read_history(open_repository().await?, RefName::from_trusted(ref_name)).await;
        }
        Request::CollectGarbage if call.erases_bytes => {
            let repository = open_repository().await?.confirm_write(credential).await?;
            repository.erase_garbage(Some(Duration::ZERO)).await?;
        }
        Request::CollectGarbage => {
            let repository = open_repository().await?.confirm_local_write(credential).await?;
            repository.collect_garbage(Some(Duration::ZERO)).await?;
        }
        request => unreachable!("the workload does not send {request:?}"),
    }
    Ok(Response::Success)
}

async fn read_refs(repository: Repository, patterns: &[String]) -> Result<Refs> {
    let build_selector = |pattern: &String| match pattern.strip_suffix('*') {
        Some(prefix) => Selector::Prefix(prefix.into()),
        None => Selector::Name(RefName::from_trusted(pattern)),
    };
    let selectors: Vec<_> = patterns.iter().map(build_selector).collect();
    let snapshot = repository.read_refs(selectors).await?;
    let refs =
        snapshot.iterate_prefix("refs/").map(|(name, target)| (name.to_string(), target.oid.to_string()));
    Ok(refs.filter(|(name, _)| matches_pattern(patterns, name)).collect())
}

async fn receive_pack(
    cluster: &Cluster,
    repository: &mut Repository,
    call: &Call,
    has_streams: bool,
) -> Result<Option<PackData>> {
    Ok(match &call.pack {
        Some(pack) if call.is_spooled => {
            if !has_streams {
                repository.confirm_all_refs().await?;
            }
            let mut file = cluster.context.create_spool_file()?;
            file.write_all(pack)?;
            Some(PackData::File(file))
        }
        pack => pack.clone().map(PackData::Memory),
    })
}

async fn update_refs(
    cluster: &Cluster,
    mut repository: Repository,
    (mut writer, credential): (Writer, Credential),
    call: &Call,
    updates: &[Update],
) -> Result<Response> {
    repository.check_current()?;
    let parse_update = |Update { name, old_oid, new_oid }: &Update| RefUpdate {
        name: RefName::from_trusted(name),
        old_oid: old_oid.as_ref().map(parse_oid),
        new_oid: new_oid.as_ref().map(parse_oid),
    };
    let updates: Vec<_> = updates.iter().map(parse_update).collect();
    // The peers pull every other pack.
    let is_streamed = call.is_spooled && call.pack.as_ref().is_some_and(|pack| pack.len() % 2 == 0);
    let streams = is_streamed.then(|| repository.start_pack_streams(credential, &updates)).flatten();
    let pack = receive_pack(cluster, &mut repository, call, streams.is_some()).await?;
    writer.set_pack_streams(streams);
    let mut errors =
        repository.update_refs(&writer, &updates, true, pack).await?.into_iter().filter_map(Result::err);
    let Some(error) = errors.find(|error| *error != RefError::AtomicFailure) else {
        return Ok(Response::Success);
    };
    let rejection = match error {
        RefError::Stale { .. } => Rejection::Stale,
        RefError::NameConflict { .. } => Rejection::NameConflict,
        RefError::MissingObject { .. } => Rejection::MissingObject,
        _ => Rejection::Other,
    };
    Ok(Response::Rejected(rejection, error.to_string()))
}

/// Reads and verifies every object that a clone of `root` needs.
pub async fn read_closure(repository: Repository, root: ObjectId) -> Result<Response> {
    repository.read_all_refs().await?;
    let pin = repository.pin_retained_objects(&[root]).await?;
    if !pin.is_complete() {
        return Ok(Response::Rejected(Rejection::MissingObject, format!("unknown object {root}")));
    }
    let (reader, mut pending, mut visited) = (repository.get_reader(), vec![root], BTreeSet::new());
    while let Some(oid) = pending.pop() {
        let object = reader.read_object(&oid)?;
        let add_link = |link, _| pending.extend(visited.insert(link).then_some(link));
        if hash_object(ObjectFormat::Sha1, object.kind, &object.data)? != oid
            || visit_links(ObjectFormat::Sha1, object.kind, &object.data, add_link).is_err()
        {
            return Ok(Response::Invalid(format!("object {oid} has the wrong content")));
        }
    }
    Ok(Response::Success)
}

async fn read_history(repository: Repository, name: RefName) -> Result<Response> {
    let (mut oids, mut cursor) = (Vec::new(), None);
    loop {
        let page = repository.list_history(&name, cursor, choose_item(&HISTORY_PAGE_LENGTHS)).await?;
        oids.extend(page.changes.iter().filter_map(|change| Some(change.new_oid?.to_string())));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(Response::Values(oids));
        }
    }
}
