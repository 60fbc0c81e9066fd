//! JSON Lines, with errors that name the line.

use std::io::{self, BufRead, Write};

use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The number of lines that are parsed in parallel.
const BATCH_LEN: usize = 1 << 15;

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
pub fn read_records<T: DeserializeOwned + Send>(
    mut reader: impl BufRead,
    mut handle_record: impl FnMut(T) -> Result<(), String>,
) -> Result<(), FormatError> {
    let mut lines = vec![Vec::new(); BATCH_LEN];
    for first_number in (1..).step_by(BATCH_LEN) {
        let to_error = |index, message| FormatError { line_number: first_number + index, message };
        let mut line_count = 0;
        for line in &mut lines {
            line.clear();
            match reader.read_until(b'\n', line) {
                Ok(0) => break,
                Ok(_) => line_count += 1,
                Err(error) => return Err(to_error(line_count, error.to_string())),
            }
        }
        let records: Vec<_> = lines[..line_count].par_iter().map(|line| parse_line(line)).collect();
        for (index, record) in records.into_iter().enumerate() {
            (record.and_then(|record| record.map_or(Ok(()), &mut handle_record)))
                .map_err(|message| to_error(index, message))?;
        }
        if line_count < BATCH_LEN {
            break;
        }
    }
    Ok(())
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Result<Option<T>, String> {
    let text = str::from_utf8(line).map_err(|error| error.to_string())?;
    let text = text.trim_start_matches('\u{feff}').trim();
    let record = (!text.is_empty()).then(|| serde_json::from_str(text));
    record
        .transpose()
        .map_err(|error| error.to_string().replace(" at line 1 column ", " at column "))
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
