//! Mutually authenticated connections between nodes.
//!
//! A node listens on one port. Two nodes have two kinds of TLS connection: one lossy, ordered stream of [`Frame`]s
//! and heartbeats for the protocol messages of both, and a pool of HTTP/1.1 connections each for bulk transfers and
//! requests other than a [`ShortRequest`], so that a large transfer never delays a frame.

pub mod body;
mod client;
mod connector;
mod drain;
mod error;
mod frame;
#[cfg(test)]
mod golden_tests;
mod handler;
mod link;
mod liveness;
mod lost_requests;
mod multiplex;
mod options;
mod outbox;
mod ownership;
mod pacing;
mod preamble;
mod progress;
mod reader;
mod server;
mod session;
mod shared;
mod statistics;
mod tls;
mod transport;
mod version;

pub use body::{Body, BodyError};
pub use client::ProxiedRequest;
pub use error::{RequestError, TransportError};
pub use frame::{Frame, MAX_FRAME_LENGTH, MAX_HEARTBEAT_PAYLOAD_LENGTH};
pub use futures_util::future::BoxFuture;
pub use handler::PeerHandler;
pub use multiplex::ShortRequest;
pub use options::{Credentials, Peer, TransportOptions};
pub use preamble::{ConnectionKind, Preamble, PreambleError};
pub use statistics::Statistics;
pub use transport::Transport;
pub use version::PROTOCOL_VERSIONS;
