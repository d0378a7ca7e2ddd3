//! The cleartext bytes that precede the TLS handshake on every peer connection.

use refquorum_types::NodeId;

const MAGIC: [u8; 5] = *b"RFQRM";
/// Identifies this layout and the TLS handshake, in which the protocol version is negotiated.
const HANDSHAKE_VERSION: u16 = 3;
/// Release 0.1.0 had no negotiation.
const FIRST_RELEASE_VERSION: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionKind {
    Frames = 1,
    Http = 2,
}

/// Layout: magic (5 bytes), handshake version (2), connection kind (1), source (8). Integers are big-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub kind: ConnectionKind,
    /// The node that opened the connection. It is a claim until the receiver has verified the client certificate.
    pub source: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreambleError {
    #[error("not a refquorum peer connection: expected magic {MAGIC:02x?}, actual {0:02x?}")]
    InvalidMagic([u8; 5]),
    #[error("the peer runs refquorum 0.1.0, which cannot connect to later releases: stop it and upgrade it")]
    FirstRelease,
    #[error("unsupported handshake version: expected {HANDSHAKE_VERSION}, actual {0}")]
    UnsupportedVersion(u16),
    #[error("unknown connection kind {0}")]
    UnknownKind(u8),
}

impl Preamble {
    pub const LENGTH: usize = 16;

    pub fn encode_bytes(&self) -> [u8; Self::LENGTH] {
        let mut bytes = [0; Self::LENGTH];
        bytes[..5].copy_from_slice(&MAGIC);
        bytes[5..7].copy_from_slice(&HANDSHAKE_VERSION.to_be_bytes());
        bytes[7] = self.kind as u8;
        bytes[8..].copy_from_slice(&self.source.0.to_be_bytes());
        bytes
    }

    pub fn parse_bytes(bytes: &[u8; Self::LENGTH]) -> Result<Self, PreambleError> {
        let [magic @ .., version_high, version_low, kind, _, _, _, _, _, _, _, _] = *bytes;
        let [_, _, _, _, _, _, _, _, source @ ..] = *bytes;
        if magic != MAGIC {
            return Err(PreambleError::InvalidMagic(magic));
        }
        match u16::from_be_bytes([version_high, version_low]) {
            HANDSHAKE_VERSION => {}
            FIRST_RELEASE_VERSION => return Err(PreambleError::FirstRelease),
            version => return Err(PreambleError::UnsupportedVersion(version)),
        }
        let kind = match kind {
            1 => ConnectionKind::Frames,
            2 => ConnectionKind::Http,
            _ => return Err(PreambleError::UnknownKind(kind)),
        };
        Ok(Self { kind, source: NodeId(u64::from_be_bytes(source)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_only_canonical_encodings() {
        let preamble = Preamble { kind: ConnectionKind::Http, source: NodeId::from_name("east-1") };
        assert_eq!(Preamble::parse_bytes(&preamble.encode_bytes()), Ok(preamble));
        for index in 0..Preamble::LENGTH {
            for value in 0..=u8::MAX {
                let mut bytes = preamble.encode_bytes();
                bytes[index] = value;
                match Preamble::parse_bytes(&bytes) {
                    Ok(parsed) => assert_eq!(parsed.encode_bytes(), bytes, "index={index}, value={value}"),
                    Err(error) => assert!(index < 8, "index={index}, value={value}: {error}"),
                }
            }
        }
    }
}
