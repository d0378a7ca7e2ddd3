//! The state keys of a repository. No entry may be a prefix of another, and a released one never changes.

/// The registers, votes, cursors and divergence of the replica: all that its load reads.
pub(crate) const REPLICA_STATE_PREFIX: u8 = b's';
pub(crate) const HISTORY_PREFIX: &[u8] = b"h";
/// Precedes the key that the value would have in the history.
pub(crate) const FALLBACK_VALUE_PREFIX: &[u8] = b"f";
/// The horizons of the refs that the register of the version horizon has dropped.
pub(crate) const HORIZON_ARCHIVE_PREFIX: &[u8] = b"t";
/// Precedes the key of a history entry whose object an erasure has removed, or is about to examine.
pub(crate) const ERASURE_CANDIDATE_PREFIX: &[u8] = b"x";
/// The archived receipts, ordered by register and version.
pub(crate) const RECEIPT_ENTRY_PREFIX: &[u8] = b"ke";
/// A second copy of each archived receipt, ordered by request digest.
pub(crate) const RECEIPT_INDEX_PREFIX: &[u8] = b"ki";
/// The events, ordered by register and version.
pub(crate) const EVENT_PREFIX: &[u8] = b"ve";
/// Followed by the stamp and the key of an event.
pub(crate) const EVENT_STAMP_PREFIX: &[u8] = b"vs";
/// Present once the replica has erased the events of its purged repository.
pub(crate) const PURGED_EVENTS_KEY: &[u8] = b"vp";
pub(crate) const REGISTER_AGE_PREFIX: &[u8] = b"a";
/// Followed by a name. The value is that name with the version of the other side of a divergence.
pub(crate) const UNATTRIBUTED_WRITE_PREFIX: &[u8] = b"unattributed/";
/// The erasure counts up to which a replica has removed the objects, and has erased their bytes.
pub(crate) const COLLECTED_COUNT_KEY: &[u8] = b"erasure/collected";
pub(crate) const ERASED_COUNT_KEY: &[u8] = b"erasure/erased";
/// Identifies the latest truncation after which the replica has deleted its orphaned history entries.
pub(crate) const COMPLETED_TRUNCATION_KEY: &[u8] = b"purge/completed";
/// The date of the repository's deletion, in cluster version 6.
pub(crate) const DELETION_DATE_KEY: &[u8] = b"deletion";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_a_prefix_of_another() {
        let mut keys = [
            &[REPLICA_STATE_PREFIX],
            HISTORY_PREFIX,
            FALLBACK_VALUE_PREFIX,
            ERASURE_CANDIDATE_PREFIX,
            HORIZON_ARCHIVE_PREFIX,
            RECEIPT_ENTRY_PREFIX,
            RECEIPT_INDEX_PREFIX,
            EVENT_PREFIX,
            EVENT_STAMP_PREFIX,
            PURGED_EVENTS_KEY,
            REGISTER_AGE_PREFIX,
            UNATTRIBUTED_WRITE_PREFIX,
            COLLECTED_COUNT_KEY,
            ERASED_COUNT_KEY,
            COMPLETED_TRUNCATION_KEY,
            DELETION_DATE_KEY,
        ];
        keys.sort_unstable();
        keys.windows(2).for_each(|pair| assert!(!pair[1].starts_with(pair[0]), "pair={pair:?}"));
    }
}
