//! JSON Lines, with errors that name the line.

use std::io::{self, BufRead, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A scenario or history cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct FormatError {
    /// The number of the offending line, counted from 1.
    pub line_number: usize,
    /// The cause.
    pub message: String,
}

/// Passes each record to `handle_record`. Blank lines and a byte order mark are skipped.
pub fn read_records<T: DeserializeOwned>(
    mut reader: impl BufRead,
    mut handle_record: impl FnMut(T) -> Result<(), String>,
) -> Result<(), FormatError> {
    let mut line = String::new();
    for line_number in 1.. {
        let to_error = |message| FormatError { line_number, message };
        line.clear();
        if reader.read_line(&mut line).map_err(|error| to_error(error.to_string()))? == 0 {
            break;
        }
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            let record = serde_json::from_str(text).map_err(|error| {
                to_error(error.to_string().replace(" at line 1 column ", " at column "))
            })?;
            handle_record(record).map_err(to_error)?;
        }
    }
    Ok(())
}

/// Writes one record a line, and flushes `writer`.
pub fn write_records<T: Serialize>(
    mut writer: impl Write,
    records: impl IntoIterator<Item = T>,
) -> io::Result<()> {
    for record in records {
        serde_json::to_writer(&mut writer, &record)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}
