//! Checks creation, deletion, undeletion, purging and renaming on a set of repository names, as one linearizable object.
//!
//! Each repository has a unique default branch, which identifies it, and at most one ref.

use std::collections::BTreeMap;

use super::search::{Entry, Obligation, Step, check_entries};
use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Repository<'a> {
    default_branch: &'a str,
    ref_value: Option<&'a str>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog<'a> {
    live: BTreeMap<&'a str, Repository<'a>>,
    /// Each name's deleted repositories, by their index in the order of deletion.
    deleted: BTreeMap<(&'a str, usize), Repository<'a>>,
}

#[derive(PartialEq)]
struct CatalogStep<'a> {
    name: &'a str,
    request: &'a Request,
    /// `None` stands for the success of a write with an unknown outcome.
    response: Option<&'a Response>,
}

impl<'a> Step for CatalogStep<'a> {
    type State = Catalog<'a>;

    fn apply_step(&self, state: &Self::State) -> Option<Self::State> {
        let mut next_state = state.clone();
        let current = state.live.get(self.name);
        let deleted_count = state.deleted.keys().filter(|(name, _)| *name == self.name).count();
        let is_possible = match (self.request, self.response.unwrap_or(&Response::Success)) {
            (
                Request::UndeleteRepository | Request::PurgeRepository,
                Response::Rejected(Rejection::RepositoryNotFound, _),
            ) => current.is_none() && deleted_count == 0,
            (_, Response::Rejected(Rejection::RepositoryNotFound, _)) => current.is_none(),
            (
                Request::CreateRepository { .. } | Request::UndeleteRepository,
                Response::Rejected(Rejection::RepositoryExists, _),
            ) => current.is_some(),
            (Request::RenameRepository { new_name }, Response::Rejected(Rejection::RepositoryExists, _)) => {
                state.live.contains_key(new_name.as_str())
            }
            (Request::CreateRepository { default_branch }, Response::Success) => {
                next_state.live.insert(self.name, Repository { default_branch, ref_value: None }).is_none()
            }
            (Request::DeleteRepository, Response::Success) => {
                let repository = next_state.live.remove(self.name)?;
                next_state.deleted.insert((self.name, deleted_count), repository).is_none()
            }
            (Request::UndeleteRepository, Response::Success) => {
                let repository = next_state.deleted.remove(&(self.name, deleted_count.checked_sub(1)?))?;
                next_state.live.insert(self.name, repository).is_none()
            }
            (Request::PurgeRepository, Response::Success) => {
                next_state.live.remove(self.name);
                next_state.deleted.retain(|(name, _), _| *name != self.name);
                true
            }
            (Request::RenameRepository { new_name }, Response::Success) => {
                let repository = next_state.live.remove(self.name)?;
                next_state.live.insert(new_name, repository).is_none()
            }
            (Request::DescribeRepository, Response::DefaultBranch(branch)) => {
                current?.default_branch == branch
            }
            (Request::ListRepository | Request::Fetch { .. }, Response::Success) => current.is_some(),
            // The token belongs to an earlier repository.
            (Request::Fetch { .. }, Response::Rejected(Rejection::Forbidden, _)) => current.is_some(),
            (Request::Fetch { oid, .. }, Response::Rejected(Rejection::MissingObject, _)) => {
                current.is_none_or(|repository| repository.ref_value != Some(oid))
            }
            (Request::ReadRefs(_), Response::Refs(refs)) => {
                refs.values().map(String::as_str).eq(current?.ref_value)
            }
            (Request::UpdateRefs(transaction), Response::Rejected(Rejection::Stale, _)) => {
                current?.ref_value != transaction.updates.first()?.old_oid.as_deref()
            }
            (Request::UpdateRefs(transaction), Response::Success) => {
                let update = transaction.updates.first()?;
                next_state.live.get_mut(self.name)?.ref_value = update.new_oid.as_deref();
                current?.ref_value == update.old_oid.as_deref()
            }
            _ => false,
        };
        is_possible.then_some(next_state)
    }

    fn is_read(&self) -> bool {
        self.request.is_read() || self.response.is_some_and(|response| *response != Response::Success)
    }
}

pub fn check_catalog(operations: &[&Operation], violations: &mut Vec<Violation>) {
    let mut entries = Vec::new();
    for (operation_index, operation) in operations.iter().enumerate() {
        let Operation { start, end, repository, request, response, .. } = operation;
        let (response, obligation) = match response {
            Response::Refused(_) | Response::NotSent => continue,
            _ if response.is_indefinite() && request.is_read() => continue,
            _ if response.is_indefinite() => (None, Obligation::Optional),
            _ => (Some(response), Obligation::Required),
        };
        let step = CatalogStep { name: repository, request, response };
        entries.push(Entry { operation_index, start: *start, end: *end, step, obligation });
    }
    if let Err(failure) = check_entries(&entries) {
        violations.push(Violation::from_operation(
            Guarantee::Catalog,
            failure.reason,
            operations[failure.operation_index],
        ));
    }
}
