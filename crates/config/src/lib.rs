//! Node configuration files and key generation.
