//! Sends a spooled pack to the other replicas while it is uploaded and validated. See `journal/pack-streams.md`.
//!
//! A stream is the body of one request. It has a [`Message::Start`], the data, the manifest and a [`Message::End`].
//! The response tells whether the receiver has stored the pack. After any failure, the receiver pulls it instead.

mod receiver;
mod sender;

use bytes::Bytes;
use refquorum_types::{ObjectId, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

pub(crate) use self::receiver::StreamReader;
pub(super) use self::receiver::{AnnounceStream, IncomingStreams};
pub(super) use self::sender::OutgoingStreams;
pub use self::sender::PackStreams;
use crate::Credential;
use crate::encoding::encode_value;

pub(crate) const PACK_STREAM_PATH: &str = "/pack-stream";
/// Bounds a message, and the bytes that follow it.
const MAX_PART_SIZE: usize = 256 << 10;

/// Random, so that it differs between nodes and their runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct StreamId(u64);

/// What a receiver confirms with its own barrier, in place of the sender.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StreamConditions {
    pub name: RepositoryName,
    pub credential: Credential,
    /// The sender's root register, whose settings the push has passed.
    pub root: Option<Bytes>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StreamStart {
    id: StreamId,
    pub repository: RepositoryId,
    /// That of the sender's replica.
    erasure_count: u64,
    /// Must hold before the receiver writes a file. `None` if the sender has confirmed the request.
    conditions: Option<StreamConditions>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StreamEnd {
    /// The new ref values that are in the pack.
    pub tips: Vec<ObjectId>,
    /// The old ref values.
    pub haves: Vec<ObjectId>,
    /// Must hold before the receiver stores the pack. `None` if the sender has confirmed the complete upload.
    pub conditions: Option<StreamConditions>,
}

/// Each message follows its length in four bytes.
#[derive(Serialize, Deserialize)]
enum Message {
    Start(StreamStart),
    Keepalive,
    /// Precedes `size` bytes of the pack.
    Data {
        size: u32,
    },
    /// Precedes `size` bytes of the manifest.
    Manifest {
        size: u32,
    },
    End(StreamEnd),
}

#[cfg(test)]
refquorum_golden::register_type!("pack-stream-message", Message);

impl Message {
    fn encode_message(&self) -> Bytes {
        let content = encode_value(self);
        [&(content.len() as u32).to_le_bytes()[..], &content].concat().into()
    }
}
