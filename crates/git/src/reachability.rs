//! Marks the objects that roots reach, for garbage collection.
use crate::*;
use refquorum_types::ObjectId;
/// The objects reachable through links (not delta bases) from the roots added so far.
#[derive(Default)]
pub struct ReachableSet {
    oids: OidSet,
}
impl ReachableSet {
    /// Marks everything that `roots` reach. A root that is not stored is skipped; a missing link is an error.
    pub fn add_roots(
        &mut self,
        reader: &ObjectReader<'_>,
        roots: impl IntoIterator<Item = ObjectId>,
    ) -> Result<()> {
        todo!()
    }
    pub fn contains_object(&self, oid: &ObjectId) -> bool {
        self.oids.contains(oid)
    }
    pub fn get_object_count(&self) -> usize {
        self.oids.len()
    }
}
