//! The group-commit log, the index and the object store of one node.
