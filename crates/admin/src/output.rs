//! Prints results to standard output, as text or as JSON.

use std::fmt::Display;
use std::io::Write;

use anyhow::Result;
use comfy_table::{Table, presets};
use serde::Serialize;

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let mut output = std::io::stdout().lock();
        match self.is_json {
            true => writeln!(output, "{}", serde_json::to_string(value)?)?,
            false => writeln!(output, "{text}")?,
        }
        Ok(())
    }
}

pub(crate) fn format_table<const COUNT: usize>(
    header: [&str; COUNT],
    rows: impl IntoIterator<Item = [String; COUNT]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}
