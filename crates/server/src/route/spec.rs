//! The properties of each route. The matches have no wildcard arm, so a route without a spec does not compile.

use super::{AdminRoute, RepositoryRoute, Route};
use crate::error::{Error, Result};
use crate::token::redact_tokens;

#[derive(Clone, Copy, Debug)]
pub(crate) struct RouteSpec<'a> {
    pub access: Access<'a>,
    pub effect: Effect,
    pub body: BodyUse,
    pub parameters: Parameters,
    pub class: RouteClass,
}

/// The token that a route needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access<'a> {
    Public,
    Admin(AdminScope<'a>),
    /// A token for the repository with the given name.
    Repository(&'a str),
}

/// The state that an admin route uses. It selects the majority that confirms the token before the handler runs, and
/// the groups without which the called node relays the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AdminScope<'a> {
    /// The view of the called node. The request needs no majority and is never relayed.
    CalledNode,
    /// The system registers, whose group confirms the token.
    System,
    /// Like `System`, except that a divergence of the system registers does not fail the confirmation.
    DivergedSystem,
    /// The system registers, possibly without a majority. The handler calls `check_signature` or `confirm_token`.
    SystemRepair,
    /// The catalog entry of the given name, whose group confirms the token. Without a name, the system group does.
    Catalog(Option<&'a str>),
    /// A repository that the handler opens with a read, which confirms the token.
    OpenedRepository,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Reads one repository. It runs on the reader threads, and is refused first in an overload.
    Read,
    /// Changes nothing, but runs with the priority of a write.
    Query,
    /// Can change stored state. It is never repeated after an unknown outcome, and its success is never replaced by
    /// an error.
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BodyUse {
    /// The handler reads no body. A route that needs a token rejects one with a field.
    Empty,
    /// The handler gets the whole body in `Call::body`.
    Buffered,
    /// The handler reads the body itself.
    Streamed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parameters {
    /// Git and health checkers may add parameters of their own.
    Unchecked,
    Only(&'static [&'static str]),
}

/// The `route` label of the metrics. The values index their `ROUTE_LABELS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RouteClass {
    FetchDiscovery,
    UploadPack,
    PushDiscovery,
    ReceivePack,
    Ref,
    Api,
    Other,
}

impl<'a> Route<'a> {
    pub fn get_spec(self) -> RouteSpec<'a> {
        match self {
            Self::Public(_) => RouteSpec {
                access: Access::Public,
                effect: Effect::Query,
                body: BodyUse::Empty,
                parameters: Parameters::Unchecked,
                class: RouteClass::Other,
            },
            Self::Push(name) => RouteSpec {
                access: Access::Repository(name),
                effect: Effect::Write,
                body: BodyUse::Streamed,
                parameters: Parameters::Unchecked,
                class: RouteClass::ReceivePack,
            },
            Self::Admin(route) => route.get_spec(),
            Self::Repository(name, route) => route.get_spec(name),
        }
    }

    /// Returns the name of the repository whose token the route needs.
    pub fn get_repository_name(self) -> Option<&'a str> {
        match self.get_spec().access {
            Access::Repository(name) => Some(name),
            Access::Public | Access::Admin(_) => None,
        }
    }

    /// Returns whether the request with `query` waits for a change.
    pub fn is_long_poll(self, query: Option<&str>) -> bool {
        super::find_parameter(query, "wait_seconds").is_some()
            && matches!(self.get_spec().parameters, Parameters::Only(names) if names.contains(&"wait_seconds"))
    }

    pub fn is_write(self) -> bool {
        self.get_spec().effect == Effect::Write
    }

    /// Returns whether the work of the route is unbounded, so that it must end when the client closes its output.
    pub fn is_traversal(self, headers: &http::HeaderMap) -> bool {
        use RepositoryRoute::*;
        match self {
            Self::Repository(_, ReadArchive | ListCommits { .. } | FindMergeBases | CompareRevisions) => true,
            // The bytes before the range are inflated without any output.
            Self::Repository(_, ReadFile { .. } | ReadBlob { .. }) => {
                headers.contains_key(http::header::RANGE)
            }
            _ => false,
        }
    }

    pub fn is_read(self) -> bool {
        self.get_spec().effect == Effect::Read
    }
}

impl<'a> AdminRoute<'a> {
    fn get_spec(self) -> RouteSpec<'a> {
        use {AdminScope::*, BodyUse::*, Effect::*};
        let (scope, effect, body, parameter_names): (_, _, _, &[&str]) = match self {
            Self::IssueToken => (OpenedRepository, Query, Buffered, &[]),
            Self::IssueServiceToken => (System, Query, Buffered, &[]),
            Self::ListAllRepositories | Self::ListRepositories { .. } => {
                (Catalog(None), Query, Empty, &["limit", "renamed", "start_after"])
            }
            Self::CreateRepository(name) => (Catalog(Some(name)), Write, Buffered, &[]),
            Self::UpdateRepository(name) => (Catalog(Some(name)), Write, Buffered, &[]),
            Self::DeleteRepository(name) => (Catalog(Some(name)), Write, Empty, &["deleted_only", "purge"]),
            Self::UndeleteRepository(name) => (Catalog(Some(name)), Write, Empty, &[]),
            Self::RenameRepository(name) => (Catalog(Some(name)), Write, Buffered, &[]),
            Self::CollectGarbage(_) => (OpenedRepository, Write, Buffered, &[]),
            Self::ListUnclonableRefs(_) => (OpenedRepository, Query, Empty, &["audit"]),
            Self::RevokeToken => (System, Write, Buffered, &[]),
            Self::ListRevocations => (System, Query, Empty, &[]),
            Self::ReadEvents => (Catalog(None), Query, Empty, &["cursor", "wait_seconds"]),
            Self::DescribeCluster => (CalledNode, Query, Empty, &[]),
            Self::CheckStop => (CalledNode, Query, Empty, &["nodes"]),
            Self::ListRoutes => (CalledNode, Query, Empty, &[]),
            Self::FormCells => (System, Write, Empty, &[]),
            Self::DrainNode(_) => (System, Write, Empty, &[]),
            Self::ReplaceNode(_) => (System, Write, Empty, &[]),
            Self::DeclareNodeLost(_) | Self::DeclareSiteLost(_) => (SystemRepair, Write, Buffered, &[]),
            Self::ActivateNode(_) => (System, Write, Empty, &[]),
            Self::RemoveNode(_) => (System, Write, Empty, &[]),
            Self::RecoverGroups => (SystemRepair, Write, Buffered, &[]),
            Self::UpgradeCluster => (System, Write, Empty, &[]),
            Self::DescribeLoad => (System, Query, Empty, &[]),
            Self::ListDivergences => (DivergedSystem, Query, Empty, &[]),
            Self::ResolveDivergence => (SystemRepair, Write, Buffered, &[]),
            Self::CreateDedication(_) => (System, Write, Buffered, &[]),
            Self::DeleteDedication(_) => (System, Write, Empty, &[]),
            Self::DeleteGroupDedication(_) => (System, Write, Empty, &[]),
        };
        let parameters = Parameters::Only(parameter_names);
        RouteSpec { access: Access::Admin(scope), effect, body, parameters, class: RouteClass::Api }
    }
}

impl RepositoryRoute<'_> {
    fn get_spec(self, repository_name: &str) -> RouteSpec<'_> {
        use {BodyUse::*, Effect::*, Parameters::*, RouteClass::*};
        let (effect, body, parameters, class) = match self {
            Self::FetchDiscovery => (Read, Empty, Unchecked, FetchDiscovery),
            Self::PushDiscovery => (Query, Empty, Unchecked, PushDiscovery),
            Self::UploadPack => (Read, Buffered, Unchecked, UploadPack),
            Self::Describe => (Read, Empty, Only(&["write_versions"]), Api),
            Self::ReadEvents => (Read, Empty, Only(&["cursor", "wait_seconds"]), Api),
            Self::ListReplicas => (Read, Empty, Only(&[]), Api),
            Self::ListRefs => (Read, Empty, Only(&["prefix", "start_after", "limit"]), Api),
            Self::LookUpRefs => (Read, Buffered, Only(&[]), Api),
            Self::ReadRef { .. } => (Read, Empty, Only(&["known_oid", "wait_seconds"]), Ref),
            Self::UpdateRefs => (Write, Buffered, Only(&[]), Api),
            Self::ListHistory { .. } => (Read, Empty, Only(&["limit", "cursor"]), Api),
            Self::ReadCommit { .. } => (Read, Empty, Only(&[]), Api),
            Self::ReadTree { .. } => (Read, Empty, Only(&["revision", "recursive", "limit", "cursor"]), Api),
            Self::ReadBlob { .. } => (Read, Empty, Only(&[]), Api),
            Self::ReadArchive => (Read, Empty, Only(&["revision", "path", "format"]), Api),
            Self::ListCommits { .. } => (Read, Empty, Only(&["exclude", "path", "limit", "cursor"]), Api),
            Self::FindMergeBases => (Read, Empty, Only(&["base", "head"]), Api),
            Self::CompareRevisions => {
                let names = &["base", "head", "from_merge_base", "patch", "renames", "limit", "cursor"];
                (Read, Empty, Only(names), Api)
            }
            Self::ReadFile { .. } => (Read, Empty, Only(&["revision"]), Api),
            Self::CreateCommit | Self::CreateMerge => (Write, Buffered, Only(&[]), Api),
        };
        RouteSpec { access: Access::Repository(repository_name), effect, body, parameters, class }
    }
}

impl Parameters {
    /// Rejects a query parameter that the route does not have or that is repeated, so that none is ignored.
    pub fn check_query(self, query: Option<&str>) -> Result<()> {
        let Self::Only(expected_names) = self else { return Ok(()) };
        let mut pairs = query.into_iter().flat_map(|query| query.split('&')).filter(|pair| !pair.is_empty());
        let mut seen_names = smallvec::SmallVec::<[&str; 2]>::new();
        pairs.try_for_each(|pair| match pair.split_once('=') {
            Some((name, _)) if seen_names.contains(&name) => {
                Err(Error::from_invalid(format_args!("query parameter {name} is repeated")))
            }
            Some((name, _)) if expected_names.contains(&name) => {
                seen_names.push(name);
                Ok(())
            }
            parts => Err(Error::from_invalid(format_args!(
                "unknown query parameter {:?}, expected NAME=VALUE with a name in {expected_names:?}",
                redact_tokens(parts.map_or(pair, |(name, _)| name))
            ))),
        })
    }
}
