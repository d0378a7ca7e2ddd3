//! A local cluster of node processes with injected site delays.
