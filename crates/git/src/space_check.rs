//! Lets the caller stop temporary files from filling its disk.

use std::io::{self, Write};
use std::sync::Arc;

/// Gets the length of each write to a temporary file, and fails it with an error. The default allows every write.
#[derive(Clone, Default)]
pub struct SpaceCheck(Option<Arc<dyn Fn(u64) -> io::Result<()> + Send + Sync>>);

impl std::fmt::Debug for SpaceCheck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SpaceCheck")
    }
}

impl SpaceCheck {
    pub fn new(check_write: impl Fn(u64) -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check_write)))
    }

    pub(crate) fn wrap_writer<W: Write>(&self, writer: W) -> CheckedWriter<'_, W> {
        CheckedWriter { check: self, writer }
    }
}

pub(crate) struct CheckedWriter<'a, W> {
    check: &'a SpaceCheck,
    writer: W,
}

impl<W: Write> Write for CheckedWriter<'_, W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.check.0.iter().try_for_each(|check_write| check_write(data.len() as u64))?;
        self.writer.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}
