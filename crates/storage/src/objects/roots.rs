//! The roots of a collection. The ref history is read in pages, because that of a busy repository exceeds the memory.

use std::io;

use refquorum_types::ObjectId;

/// Lists the objects that a collection keeps, with all that they reach. A root that is not stored is ignored.
///
/// The collection of each tier calls both methods, in this order. It tracks new pins from before the first call.
pub trait RootSource {
    /// It is fastest if the value of the default branch is the first.
    fn list_current_roots(&self) -> io::Result<Vec<ObjectId>>;

    /// Passes the values that the ref history retains to `visit_page`, and stops at its first error.
    fn visit_retained_roots(
        &self,
        visit_page: &mut dyn FnMut(&[ObjectId]) -> io::Result<()>,
    ) -> io::Result<()>;
}

impl<F: Fn() -> io::Result<Vec<ObjectId>>> RootSource for F {
    fn list_current_roots(&self) -> io::Result<Vec<ObjectId>> {
        self()
    }

    fn visit_retained_roots(&self, _: &mut dyn FnMut(&[ObjectId]) -> io::Result<()>) -> io::Result<()> {
        Ok(())
    }
}
