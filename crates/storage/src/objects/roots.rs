//! The roots of a collection, which may be too many for memory.

use std::io;

use refquorum_types::ObjectId;

pub type RootVisitor<'a> = &'a mut dyn FnMut(&[ObjectId]) -> io::Result<()>;

/// A collection visits the roots once for each tier.
pub trait RootSource {
    /// Returns the root that probably reaches the most objects.
    fn get_first_root(&self) -> Option<ObjectId>;

    /// Passes all roots to `visit_page`, starting with [`Self::get_first_root`].
    fn visit_roots(&self, visit_page: RootVisitor<'_>) -> io::Result<()>;
}

impl RootSource for Vec<ObjectId> {
    fn get_first_root(&self) -> Option<ObjectId> {
        self.first().copied()
    }

    fn visit_roots(&self, visit_page: RootVisitor<'_>) -> io::Result<()> {
        visit_page(self)
    }
}
