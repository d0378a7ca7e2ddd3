//! Holds the delta bases that wait for more deltas, in bounded memory and one file.

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;

use super::Limits;
use crate::content::Content;
use crate::{Result, SpoolFile};

/// Further contents go to the file.
const MAX_MEMORY_SIZE: usize = 16 << 20;

enum Element {
    Memory(Bytes),
    Section(Range<u64>),
}

#[derive(Default)]
pub(super) struct ContentStack {
    elements: Vec<Element>,
    memory_size: usize,
    file: Option<SpoolFile>,
    /// The end of the last section in `elements`.
    used_file_size: u64,
}

impl ContentStack {
    pub(super) fn get_memory_size(&self) -> usize {
        self.memory_size
    }

    /// A section must be the result of the last [`Self::pop_content`], with no push since. It is not written again.
    pub(super) fn push_content(&mut self, content: Content, limits: &Limits) -> Result<()> {
        let section = match content {
            Content::Memory(data) if self.memory_size + data.len() <= MAX_MEMORY_SIZE => {
                self.memory_size += data.len();
                self.elements.push(Element::Memory(data));
                return Ok(());
            }
            Content::Section(_, section) => section,
            content => self.append_content(&content, limits)?,
        };
        self.used_file_size = section.end;
        self.elements.push(Element::Section(section));
        Ok(())
    }

    pub(super) fn pop_content(&mut self) -> Option<Content> {
        match self.elements.pop()? {
            Element::Memory(data) => {
                self.memory_size -= data.len();
                Some(Content::Memory(data))
            }
            Element::Section(section) => {
                self.used_file_size = section.start;
                Some(Content::Section(self.file.as_ref()?.get_content().clone(), section))
            }
        }
    }

    fn append_content(&mut self, content: &Content, limits: &Limits) -> Result<Range<u64>> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(SpoolFile::create_unnamed(&limits.temporary_directory)?),
        };
        file.truncate_file(self.used_file_size)?;
        let mut output = limits.space_check.wrap_writer(file);
        content.visit_chunks(0..content.get_size(), |chunk| output.write_all(chunk))?;
        Ok(self.used_file_size..self.used_file_size + content.get_size())
    }
}
