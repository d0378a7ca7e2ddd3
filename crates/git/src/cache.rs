//! Node-wide caches of immutable data.
use refquorum_types::RepositoryId;
/// Separates the cached data of repositories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CacheKey(pub u128);
impl CacheKey {
    pub fn from_repository(repository: &RepositoryId) -> Self {
        todo!()
    }
}
/// Caches objects, compressed entries and generated packs. A hit never proves that an object is stored.
pub struct ObjectCache {}
impl ObjectCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {}
    }
    pub fn get_size_bytes(&self) -> u64 {
        0
    }
}
