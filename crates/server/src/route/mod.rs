//! Maps the method and path of a request to a route. Parts of a route are still percent-encoded.

mod spec;

use http::{Method, StatusCode};

pub(crate) use self::spec::{Access, AdminScope, BodyUse, RouteClass};
use crate::error::{Error, Result};

pub(crate) const API_PREFIX: &str = "/api/v1/";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route<'a> {
    /// Needs no token.
    Public(PublicRoute),
    /// Needs an admin token, or a service token that `check_admin_route` accepts.
    Admin(AdminRoute<'a>),
    /// Needs a token for the repository with the given name.
    Repository(&'a str, RepositoryRoute<'a>),
    /// `git-receive-pack` on the repository with the given name. Its body is streamed.
    Push(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PublicRoute {
    Health,
    Readiness,
    Serving,
    Metrics,
    OpenApi,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AdminRoute<'a> {
    IssueToken,
    IssueServiceToken,
    ListAllRepositories,
    ListRepositories { owner: &'a str },
    CreateRepository(&'a str),
    UpdateRepository(&'a str),
    DeleteRepository(&'a str),
    UndeleteRepository(&'a str),
    RenameRepository(&'a str),
    CollectGarbage(&'a str),
    ListUnclonableRefs(&'a str),
    RevokeToken,
    ListRevocations,
    ReadEvents,
    DescribeCluster,
    ListRoutes,
    FormCells,
    DrainNode(&'a str),
    ReplaceNode(&'a str),
    DeclareNodeLost(&'a str),
    DeclareSiteLost(&'a str),
    CheckStop,
    ActivateNode(&'a str),
    RemoveNode(&'a str),
    RecoverGroups,
    UpgradeCluster,
    ListDivergences,
    ResolveDivergence,
    CreateDedication(&'a str),
    DeleteDedication(&'a str),
    DeleteGroupDedication(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RepositoryRoute<'a> {
    FetchDiscovery,
    PushDiscovery,
    UploadPack,
    Describe,
    ListReplicas,
    ReadEvents,
    ListRefs,
    LookUpRefs,
    ReadRef { name: &'a str },
    UpdateRefs,
    ListHistory { name: &'a str },
    ReadCommit { revision: &'a str },
    ReadTree { path: &'a str },
    ReadFile { path: &'a str },
    ReadBlob { oid: &'a str },
    ReadArchive,
    ListCommits { revision: &'a str },
    FindMergeBases,
    CompareRevisions,
    CreateCommit,
    CreateMerge,
}

impl<'a> Route<'a> {
    pub fn parse_request(method: &Method, path: &'a str, query: Option<&str>) -> Result<Self> {
        let method = if method == Method::HEAD { "GET" } else { method.as_str() };
        if let Some(route) = find_route(method, path, query) {
            return Ok(route);
        }
        let is_allowed = |method: &&str| find_route(method, path, query).is_some();
        let allowed_methods: Vec<_> =
            ["GET", "POST", "PUT", "PATCH", "DELETE"].into_iter().filter(is_allowed).collect();
        if !allowed_methods.is_empty() {
            let message =
                format!("method {method} is not allowed, expected {}", allowed_methods.join(" or "));
            Err(Error::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message))
        } else if !path.starts_with(API_PREFIX) && path.ends_with("/info/refs") {
            let message =
                "expected /OWNER/NAME.git/info/refs with service=git-upload-pack or git-receive-pack";
            Err(Error::from_not_found("route_not_found", message))
        } else {
            Err(Error::from_not_found("route_not_found", "no route matches the path"))
        }
    }
}

fn find_route<'a>(method: &str, path: &'a str, query: Option<&str>) -> Option<Route<'a>> {
    // The owner `api` can have a repository `v1`, so a path under the prefix can still be a Git route.
    let api_route = path.strip_prefix(API_PREFIX).and_then(|path| find_api_route(method, path));
    api_route.or_else(|| match (method, path) {
        ("GET", "/healthz") => Some(Route::Public(PublicRoute::Health)),
        ("GET", "/servingz") => Some(Route::Public(PublicRoute::Serving)),
        ("GET", "/readyz") => Some(Route::Public(PublicRoute::Readiness)),
        ("GET", "/metrics") => Some(Route::Public(PublicRoute::Metrics)),
        _ => find_git_route(method, path.strip_prefix('/')?.trim_start_matches('/'), query),
    })
}

/// Splits `OWNER/NAME/REST` into `OWNER/NAME` and `REST`.
fn split_repository(path: &str) -> Option<(&str, &str)> {
    let name_start = path.find('/')? + 1;
    Some(match path[name_start..].find('/') {
        Some(length) => (&path[..name_start + length], &path[name_start + length + 1..]),
        None => (path, ""),
    })
}

fn find_git_route<'a>(method: &str, path: &'a str, query: Option<&str>) -> Option<Route<'a>> {
    let (name, rest) = split_repository(path)?;
    let name = name.strip_suffix(".git").unwrap_or(name);
    let route = match (method, rest) {
        ("GET", "info/refs") => match find_parameter(query, "service")? {
            "git-upload-pack" => RepositoryRoute::FetchDiscovery,
            "git-receive-pack" => RepositoryRoute::PushDiscovery,
            _ => return None,
        },
        ("POST", "git-upload-pack") => RepositoryRoute::UploadPack,
        ("POST", "git-receive-pack") => return Some(Route::Push(name)),
        _ => return None,
    };
    Some(Route::Repository(name, route))
}

fn find_api_route<'a>(method: &str, path: &'a str) -> Option<Route<'a>> {
    match (method, path.split_once('/').unwrap_or((path, ""))) {
        (_, ("repos", rest)) if rest.contains('/') => find_repository_route(method, rest),
        ("GET", ("repos", "")) if path == "repos" => Some(Route::Admin(AdminRoute::ListAllRepositories)),
        ("GET", ("repos", owner)) => Some(Route::Admin(AdminRoute::ListRepositories { owner })),
        ("POST", ("tokens", "")) => Some(Route::Admin(AdminRoute::IssueToken)),
        ("POST", ("tokens", "service")) => Some(Route::Admin(AdminRoute::IssueServiceToken)),
        ("GET", ("tokens", "revocations")) => Some(Route::Admin(AdminRoute::ListRevocations)),
        ("POST", ("tokens", "revoke")) => Some(Route::Admin(AdminRoute::RevokeToken)),
        ("GET", ("events", "")) => Some(Route::Admin(AdminRoute::ReadEvents)),
        (_, ("cluster", rest)) => find_cluster_route(method, rest).map(Route::Admin),
        ("GET", ("openapi.json", "")) => Some(Route::Public(PublicRoute::OpenApi)),
        _ => None,
    }
}

fn find_cluster_route<'a>(method: &str, path: &'a str) -> Option<AdminRoute<'a>> {
    let (collection, item) = path.split_once('/').unwrap_or((path, ""));
    Some(match (method, collection, item.split_once('/')) {
        ("GET", "", _) if item.is_empty() => AdminRoute::DescribeCluster,
        ("GET", "routes", _) if item.is_empty() => AdminRoute::ListRoutes,
        ("POST", "cells", _) if item.is_empty() => AdminRoute::FormCells,
        ("POST", "nodes", Some((node, "drain"))) => AdminRoute::DrainNode(node),
        ("POST", "nodes", Some((node, "replace"))) => AdminRoute::ReplaceNode(node),
        ("POST", "nodes", Some((node, "declare-lost"))) => AdminRoute::DeclareNodeLost(node),
        ("POST", "sites", Some((site, "declare-lost"))) => AdminRoute::DeclareSiteLost(site),
        ("GET", "can-stop", _) if item.is_empty() => AdminRoute::CheckStop,
        ("POST", "nodes", Some((node, "activate"))) => AdminRoute::ActivateNode(node),
        ("DELETE", "nodes", None) => AdminRoute::RemoveNode(item),
        ("POST", "recover", _) if item.is_empty() => AdminRoute::RecoverGroups,
        ("POST", "upgrade", _) if item.is_empty() => AdminRoute::UpgradeCluster,
        ("GET", "divergences", _) if item.is_empty() => AdminRoute::ListDivergences,
        ("POST", "divergences", _) if item == "resolve" => AdminRoute::ResolveDivergence,
        ("PUT", "dedications", Some(_)) => AdminRoute::CreateDedication(item),
        ("DELETE", "dedications", Some(_)) => AdminRoute::DeleteDedication(item),
        ("DELETE", "dedications", None) => AdminRoute::DeleteGroupDedication(item),
        _ => return None,
    })
}

fn find_repository_route<'a>(method: &str, path: &'a str) -> Option<Route<'a>> {
    let (name, rest) = split_repository(path)?;
    let (collection, item) = rest.split_once('/').unwrap_or((rest, ""));
    let route = match (method, collection, item) {
        ("PUT", "", "") => return Some(Route::Admin(AdminRoute::CreateRepository(name))),
        ("DELETE", "", "") => return Some(Route::Admin(AdminRoute::DeleteRepository(name))),
        ("PATCH", "", "") => return Some(Route::Admin(AdminRoute::UpdateRepository(name))),
        ("POST", "undelete", "") => return Some(Route::Admin(AdminRoute::UndeleteRepository(name))),
        ("POST", "rename", "") => return Some(Route::Admin(AdminRoute::RenameRepository(name))),
        ("POST", "gc", "") => return Some(Route::Admin(AdminRoute::CollectGarbage(name))),
        ("GET", "unclonable-refs", "") => return Some(Route::Admin(AdminRoute::ListUnclonableRefs(name))),
        ("GET", "", "") => RepositoryRoute::Describe,
        ("GET", "events", "") => RepositoryRoute::ReadEvents,
        ("GET", "replicas", "") => RepositoryRoute::ListReplicas,
        ("GET", "refs", "") => RepositoryRoute::ListRefs,
        ("GET", "refs", _) => RepositoryRoute::ReadRef { name: rest },
        ("POST", "ref-lookups", "") => RepositoryRoute::LookUpRefs,
        ("POST", "ref-transactions", "") => RepositoryRoute::UpdateRefs,
        ("GET", "history", name) => RepositoryRoute::ListHistory { name },
        ("POST", "commits", "") => RepositoryRoute::CreateCommit,
        ("POST", "merges", "") => RepositoryRoute::CreateMerge,
        ("GET", "commits", revision) if !revision.is_empty() => RepositoryRoute::ReadCommit { revision },
        ("GET", "trees", path) => RepositoryRoute::ReadTree { path },
        ("GET", "files", path) => RepositoryRoute::ReadFile { path },
        ("GET", "blobs", oid) => RepositoryRoute::ReadBlob { oid },
        ("GET", "archive", "") => RepositoryRoute::ReadArchive,
        ("GET", "log", "") => RepositoryRoute::ListCommits { revision: "HEAD" },
        ("GET", "log", revision) => RepositoryRoute::ListCommits { revision },
        ("GET", "merge-bases", "") => RepositoryRoute::FindMergeBases,
        ("GET", "compare", "") => RepositoryRoute::CompareRevisions,
        // A client may encode the slashes of a ref name.
        ("GET", _, _) if rest.starts_with("refs%2") => RepositoryRoute::ReadRef { name: rest },
        _ => return None,
    };
    Some(Route::Repository(name, route))
}

/// Returns the encoded value of the first query parameter called `name`.
pub(crate) fn find_parameter<'a>(query: Option<&'a str>, name: &str) -> Option<&'a str> {
    query?.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn parse_target<'a>(method: &str, target: &'a str) -> Result<Route<'a>, u16> {
        let (path, query) =
            target.split_once('?').map_or((target, None), |(path, query)| (path, Some(query)));
        Route::parse_request(&method.parse().unwrap(), path, query)
            .map_err(|error| error.classify_error().0.as_u16())
    }

    #[test]
    fn maps_requests_to_routes() {
        let create_route = |route| Ok(Route::Repository("a/b", route));
        let cases = [
            ("HEAD", "/healthz", Ok(Route::Public(PublicRoute::Health))),
            (
                "GET",
                "/a/b.git/info/refs?x=1&service=git-upload-pack",
                create_route(RepositoryRoute::FetchDiscovery),
            ),
            ("GET", "/a/b/info/refs?service=git-receive-pack", create_route(RepositoryRoute::PushDiscovery)),
            ("GET", "/a/b.git/info/refs", Err(404)),
            ("GET", "/a/b.git/git-upload-pack", Err(405)),
            ("POST", "/api/v1/git-receive-pack", Ok(Route::Push("api/v1"))),
            ("GET", "/api/v1/repos/a", Ok(Route::Admin(AdminRoute::ListRepositories { owner: "a" }))),
            ("GET", "/api/v1/repos/a/b/refs", create_route(RepositoryRoute::ListRefs)),
            (
                "GET",
                "/api/v1/repos/a/b/refs/h/gc",
                create_route(RepositoryRoute::ReadRef { name: "refs/h/gc" }),
            ),
            (
                "GET",
                "/api/v1/repos/a/b/refs%2Fh%2Fx",
                create_route(RepositoryRoute::ReadRef { name: "refs%2Fh%2Fx" }),
            ),
            ("GET", "/api/v1/repos/a/b/trees", create_route(RepositoryRoute::ReadTree { path: "" })),
            ("DELETE", "/api/v1/repos/a/b/refs/heads/x", Err(405)),
            ("DELETE", "/api/v1/repos/a/b//refs/heads/x", Err(404)),
            ("GET", "/api/v2/repos/a/b", Err(404)),
        ];
        for (method, target, expected) in cases {
            assert_eq!(parse_target(method, target), expected, "{method} {target}");
        }
    }

    #[test]
    fn only_fixed_paths_are_public() {
        let parts =
            ["/", "/", "/api/v1/", "repos/", "a", "\u{e9}", ".git", "refs", "%2", "?", "healthz", "gc", ".."];
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let target: String =
                (0..rng.random_range(0..9)).map(|_| parts[rng.random_range(0..parts.len())]).collect();
            let route = parse_target(["GET", "POST", "PUT", "DELETE"][rng.random_range(0..4)], &target);
            let is_public = matches!(route, Ok(Route::Public(_)));
            assert!(!is_public || target.split('?').next() == Some("/healthz"), "target={target}");
        }
    }
}
