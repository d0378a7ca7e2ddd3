//! The cluster map and the assignment of placement groups to nodes.
