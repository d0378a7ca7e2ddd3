//! A bitmap of any size in bounded memory.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use foldhash::HashMap;

const PAGE_BYTES: usize = 4096;
const PAGE_BITS: u64 = 8 * PAGE_BYTES as u64;

pub struct SpooledBitmap(RefCell<Pages>);

struct Pages {
    directory: PathBuf,
    slot_count: u64,
    /// A direct-mapped cache: the index and the bytes of the page in each slot.
    slots: HashMap<u64, (u64, Vec<u8>)>,
    /// The evicted pages. The file has no name.
    file: Option<File>,
    /// The CRC-32 of each page in the file, which is never synced, so a failed write shows only here.
    checksums: HashMap<u64, u32>,
}

impl SpooledBitmap {
    pub fn new(directory: PathBuf, max_memory_bytes: usize) -> Self {
        let (slot_count, slots, checksums) =
            ((max_memory_bytes / PAGE_BYTES) as u64, HashMap::default(), HashMap::default());
        Self(RefCell::new(Pages { directory, slot_count, slots, file: None, checksums }))
    }

    pub fn get_bit(&self, bit: u64) -> io::Result<bool> {
        Ok(*self.0.borrow_mut().load_byte(bit)? >> (bit % 8) & 1 == 1)
    }

    pub fn set_bit(&mut self, bit: u64) -> io::Result<()> {
        self.0.get_mut().load_byte(bit).map(|byte| *byte |= 1 << (bit % 8))
    }
}

impl Pages {
    fn load_byte(&mut self, bit: u64) -> io::Result<&mut u8> {
        let page_index = bit / PAGE_BITS;
        let slot = self
            .slots
            .entry(page_index % self.slot_count)
            .or_insert_with(|| (page_index, vec![0; PAGE_BYTES]));
        if slot.0 != page_index {
            let file = match &mut self.file {
                Some(file) => file,
                file => file.insert(tempfile::tempfile_in(&self.directory)?),
            };
            file.write_all_at(&slot.1, slot.0 * PAGE_BYTES as u64)?;
            self.checksums.insert(slot.0, crc32fast::hash(&slot.1));
            let mut page = vec![0; PAGE_BYTES];
            if let Some(checksum) = self.checksums.get(&page_index) {
                file.read_exact_at(&mut page, page_index * PAGE_BYTES as u64)?;
                if crc32fast::hash(&page) != *checksum {
                    return Err(io::Error::other(format!(
                        "page {page_index} of a temporary bitmap failed its checksum"
                    )));
                }
            }
            *slot = (page_index, page);
        }
        Ok(&mut slot.1[(bit % PAGE_BITS / 8) as usize])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn keeps_the_bits_of_evicted_pages() {
        let mut bitmap = SpooledBitmap::new(std::env::temp_dir(), 2 * PAGE_BYTES);
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), BTreeSet::new());
        for _ in 0..20_000 {
            let bit = random.random_range(0..10_000) * 29 + (random.random_range(0..2) << 33);
            assert_eq!(bitmap.get_bit(bit).unwrap(), !expected.insert(bit), "bit={bit}");
            bitmap.set_bit(bit).unwrap();
        }
    }
}
