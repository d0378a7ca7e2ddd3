//! Records the groups that this node has removed, until their bytes are erased.

use std::collections::BTreeSet;
use std::io;

use refquorum_membership::View;
use refquorum_types::GroupId;

use super::MembershipDriver;
use crate::encoding::{decode_value, encode_value};

const RECORD_KEY_PREFIX: &[u8] = b"removed_groups/";

/// A removed group, and the storage id of its data.
type Removal = (GroupId, u64);

pub(crate) fn build_key(removal: &Removal) -> Vec<u8> {
    [RECORD_KEY_PREFIX, &encode_value(removal)].concat()
}

impl MembershipDriver {
    /// Follows the removal of the data of `group`, and precedes that of its occupancy.
    pub(crate) async fn record_removal(&self, group: GroupId, storage_id: u64) {
        let (storage, removal) = (&self.context.storage, (group, storage_id));
        storage
            .wait_until_indexed(storage.put_metadata(&build_key(&removal), Some(&encode_value(&removal))))
            .await;
    }

    pub(crate) fn list_unverified_removals(&self, view: &View) -> io::Result<Vec<Removal>> {
        let records = self.context.storage.scan_metadata(RECORD_KEY_PREFIX)?.into_iter();
        let mut removals: Vec<Removal> =
            records.map(|(_, value)| decode_value(&value)).collect::<io::Result<_>>()?;
        removals.retain(|(_, storage_id)| *storage_id != view.state.identity.storage_id);
        Ok(removals)
    }

    pub(crate) fn list_unerased_groups(&self, view: &View) -> io::Result<BTreeSet<GroupId>> {
        Ok(self.list_unverified_removals(view)?.into_iter().map(|(group, _)| group).collect())
    }
}
