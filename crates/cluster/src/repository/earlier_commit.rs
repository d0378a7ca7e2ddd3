//! Finds the commit of a request whose receipt has been evicted. Versions up to 0.3.0 did not archive the receipt, so
//! only the replicated history of the ref has their commits.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use refquorum_git::object::Commit;
use refquorum_git::{Error as GitError, ObjectKind, ObjectReader, ShortagePolicy};
use refquorum_replication::Selector;
use refquorum_types::ObjectId;

use crate::{Receipt, RefError, RefUpdate, Repository, RequestDigest, Result};

const MAX_ANCESTOR_COUNT: usize = 1000;
const PAGE_LENGTH: usize = 250;
const MAX_PAGE_COUNT: usize = 100;

/// Returns whether a commit differs from that of the request only in its time.
pub type CommitPredicate = Arc<dyn Fn(&Commit<'_>) -> bool + Send + Sync>;

pub(super) enum SearchResult {
    Found(ObjectId),
    /// Nothing was found, and a read has shown that the update must be rejected.
    Stale(RefError),
    Absent,
}

/// The committer time of a commit in Unix seconds, and its nearest first-parent ancestors.
#[derive(Default)]
struct Ancestry {
    commit_time: i64,
    ancestors: Vec<ObjectId>,
}

/// Passes the object `oid` to `extract_fields` if it is a local commit.
fn inspect_commit<T>(
    reader: ObjectReader<'_>,
    oid: &ObjectId,
    extract_fields: impl FnOnce(&Commit<'_>) -> T,
) -> Result<Option<T>, GitError> {
    if reader.find_header(oid)?.is_none_or(|header| header.kind != ObjectKind::Commit) {
        return Ok(None);
    }
    let object = reader.read_object(oid)?;
    Ok(Commit::parse_bytes(reader.get_object_format(), &object.data).ok().as_ref().map(extract_fields))
}

impl Repository {
    /// The commits of the remaining `receipts`, newest first, were created after every evicted request, unless one is
    /// equal to an earlier commit. `may_be_archived` is false only if the request is no duplicate of an archived one.
    pub(super) async fn find_earlier_commit(
        &self,
        update: &RefUpdate,
        digest: RequestDigest,
        receipts: &[Receipt],
        may_be_archived: bool,
        is_duplicate: &CommitPredicate,
    ) -> Result<SearchResult> {
        // A reused key can create an earlier commit again within its second, so after a reset only the newest counts.
        let is_current =
            self.get_local_refs().get_ref(update.name.as_str()).map(|target| target.oid) == update.old_oid;
        let newer_receipts = if is_current { &receipts[..1] } else { receipts };
        let newer_commits: Vec<_> = newer_receipts.iter().map(|receipt| receipt.oid).collect();
        let ancestry = match update.old_oid {
            Some(oid) if newer_commits.contains(&oid) => None,
            Some(oid) => self.list_older_ancestors(oid, newer_commits).await?,
            None => Some(Ancestry::default()),
        };
        // In the usual case, `old_oid` did not exist yet when the evicted requests committed.
        let Some(Ancestry { commit_time, ancestors }) = ancestry else {
            let receipt =
                if may_be_archived { self.find_any_receipt(&update.name, digest).await? } else { None };
            return Ok(receipt.map_or(SearchResult::Absent, |receipt| SearchResult::Found(receipt.oid)));
        };
        let snapshot = self.read_refs([Selector::Name(update.name.clone())]).await?;
        if let Some(receipt) = self.find_any_receipt(&update.name, digest).await? {
            return Ok(SearchResult::Found(receipt.oid));
        }
        let actual = snapshot.get_ref(update.name.as_str()).map(|target| target.oid);
        let (is_stale, mut cursor) = (actual != update.old_oid, None);
        // A long search would delay the loser of a race, and make an update of a busy ref lose.
        let receipt_time = receipts[0].time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let ends_at_fast_forward = is_stale || commit_time > receipt_time.cast_signed();
        'pages: for _ in 0..MAX_PAGE_COUNT {
            let page = self.list_history(&update.name, cursor, PAGE_LENGTH).await?;
            for change in page.changes {
                if let Some(oid) = change.new_oid.filter(|_| change.old_oid == update.old_oid) {
                    let (_pin, is_duplicate) =
                        (self.pin_retained_objects(&[oid]).await?, is_duplicate.clone());
                    let check_commit =
                        move |reader: ObjectReader<'_>| inspect_commit(reader, &oid, &*is_duplicate);
                    if self.read_objects(check_commit).await? == Some(true) {
                        return Ok(SearchResult::Found(oid));
                    }
                }
                if ends_at_fast_forward
                    && change.new_oid == update.old_oid
                    && change.old_oid.is_some_and(|oid| ancestors.contains(&oid))
                {
                    break 'pages;
                }
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        Ok(match is_stale {
            true => SearchResult::Stale(RefError::Stale { expected: update.old_oid, actual }),
            false => SearchResult::Absent,
        })
    }

    /// Returns `None` if one of the ancestors of `oid` is in `newer_commits`.
    async fn list_older_ancestors(
        &self,
        mut oid: ObjectId,
        newer_commits: Vec<ObjectId>,
    ) -> Result<Option<Ancestry>> {
        let pin = self.pin_objects(vec![oid]).await?;
        if !pin.is_complete() {
            return Ok(Some(Ancestry::default()));
        }
        self.read_objects(move |reader| {
            let (_pin, mut ancestors) = (pin, Vec::new());
            let commit_time = inspect_commit(reader, &oid, |commit| commit.get_commit_time())?.unwrap_or(0);
            while ancestors.len() < MAX_ANCESTOR_COUNT
                && let Some(parent) =
                    inspect_commit(reader, &oid, |commit| commit.parents.first().copied())?.flatten()
            {
                if newer_commits.contains(&parent) {
                    return Ok(None);
                }
                oid = parent;
                ancestors.push(parent);
            }
            Ok(Some(Ancestry { commit_time, ancestors }))
        })
        .await
    }

    async fn read_objects<T: Send + 'static>(
        &self,
        read: impl FnOnce(ObjectReader<'_>) -> Result<T, GitError> + Send + 'static,
    ) -> Result<T> {
        let (context, repository) = (&self.repositories.context, self.clone());
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        Ok(context.run_blocking(move || read(repository.get_reader().with_reservation(&reservation))).await?)
    }
}
