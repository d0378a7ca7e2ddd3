//! Tests of the transport over loopback sockets.

mod authentication;
mod credentials;
mod fixture;
mod frames;
mod requests;
mod versions;
