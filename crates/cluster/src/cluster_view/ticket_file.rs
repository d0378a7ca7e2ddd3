//! Holds a shutdown ticket from the closing of the log until the next start imports it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use refquorum_membership::{Mark, ShutdownTicket};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_value, encode_value};

const FILE_NAME: &str = "SHUTDOWN_TICKET";

/// The file holds the CRC-32 of the encoded value, and then that value.
#[derive(Serialize, Deserialize)]
pub(crate) struct TicketFile {
    pub ticket: ShutdownTicket,
    /// The end of the closed log. The ticket is invalid for a log that lacks it.
    pub mark: Mark,
}

impl TicketFile {
    /// Returns `None` for a missing or damaged file.
    pub fn read_file(data_directory: &Path) -> Option<Self> {
        let bytes = fs::read(data_directory.join(FILE_NAME)).ok()?;
        let (checksum, content) = bytes.split_first_chunk()?;
        (*checksum == crc32fast::hash(content).to_le_bytes()).then(|| decode_value(content).ok())?
    }

    /// Replaces the file of an earlier shutdown, whose ticket has ended with its continuity id.
    pub fn write_file(&self, data_directory: &Path) -> io::Result<()> {
        let (mut file, content) = (File::create(data_directory.join(FILE_NAME))?, encode_value(self));
        file.write_all(&[&crc32fast::hash(&content).to_le_bytes()[..], &content].concat())?;
        file.sync_all()?;
        File::open(data_directory)?.sync_all()
    }
}
