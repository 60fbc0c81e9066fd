//! The file of a backup, which is written and checked in frames, so that it is never in memory whole.
//!
//! After the header and the salt of the passphrase, each frame has [`FRAME_LEN`] bytes of plaintext,
//! and only the last has fewer. Its seal covers its index and whether it is the last, and a checksum
//! follows, which tells damage from a wrong passphrase. The plaintext is lines of JSON: one for each
//! row of the tables that grow with the library, and then the document with everything else.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::cipher::{Cipher, SALT_LEN, TAG_LEN, generate_bytes, trim_passphrase};
use crate::error::IoResultExt;
use crate::file_format::{Format, HEADER_LEN};
use crate::{Error, Spool};

const FRAME_LEN: usize = 64 << 10;
const STORED_FRAME_LEN: usize = FRAME_LEN + Cipher::OVERHEAD + TAG_LEN;

/// Earlier versions are one document under one seal, as a key file is.
const FIRST_FRAMED_VERSION: u8 = 4;

/// The key and the position of a sequence of frames.
struct FrameCipher {
    cipher: Cipher,
    salt: [u8; SALT_LEN],
    index: u64,
}

impl FrameCipher {
    fn new(passphrase: &str, salt: [u8; SALT_LEN]) -> io::Result<Self> {
        let cipher = Cipher::from_passphrase(trim_passphrase(passphrase), &salt)?;
        Ok(Self { cipher, salt, index: 0 })
    }

    fn take_label(&mut self, is_last: bool) -> String {
        self.index += 1;
        format!("backup {} {} {is_last}", hex::encode(self.salt), self.index)
    }

    fn seal_frame(&mut self, plaintext: &[u8]) -> io::Result<Vec<u8>> {
        let label = self.take_label(plaintext.len() < FRAME_LEN);
        Cipher::PLAINTEXT.seal(&label, &self.cipher.seal(&label, plaintext)?)
    }

    fn open_frame(&mut self, stored: &[u8], path: &Path) -> Result<Zeroizing<Vec<u8>>, Error> {
        let label = self.take_label(stored.len() < STORED_FRAME_LEN);
        let sealed = Cipher::PLAINTEXT.open(&label, stored);
        let sealed = sealed.ok_or_else(|| Error::Damaged { path: path.to_owned() })?;
        self.cipher.open(&label, &sealed).ok_or(Error::WrongPassphrase)
    }
}

/// Encrypts a backup as its rows are read. A slow reader of the result cannot keep the database
/// locked, since the frames wait in a [`Spool`].
pub struct BackupWriter {
    cipher: FrameCipher,
    plaintext: Zeroizing<Vec<u8>>,
    spool: Spool,
    directory: PathBuf,
}

impl BackupWriter {
    /// Begins a backup of the data directory `directory` under `passphrase`.
    pub fn new(passphrase: &str, directory: &Path) -> Result<Self, Error> {
        if passphrase.is_empty() {
            return Err(Error::EmptyPassphrase);
        }
        let create_writer = || {
            let cipher = FrameCipher::new(passphrase, generate_bytes()?)?;
            let mut spool = Spool::new(directory)?;
            spool.push_block([&Format::BACKUP.build_header()[..], &cipher.salt].concat());
            let plaintext = Zeroizing::new(Vec::with_capacity(FRAME_LEN));
            Ok(Self { cipher, plaintext, spool, directory: directory.to_owned() })
        };
        io::Result::add_context(create_writer(), "encrypt", directory)
    }

    pub(crate) fn write_row(&mut self, table_name: &str, row: &str) -> Result<(), Error> {
        self.write_line(&(table_name, row))
    }

    /// Adds `document`, which must be an object in JSON, and returns the file.
    pub fn finish(mut self, document: &impl Serialize) -> Result<Spool, Error> {
        self.write_line(document)?;
        self.end_frame().add_context("encrypt", &self.directory)?;
        Ok(self.spool)
    }

    fn write_line(&mut self, value: &impl Serialize) -> Result<(), Error> {
        let result = serde_json::to_writer(&mut *self, value).map_err(io::Error::from);
        result.and_then(|()| self.write_all(b"\n")).add_context("encrypt", &self.directory)
    }

    fn end_frame(&mut self) -> io::Result<()> {
        self.spool.push_block(self.cipher.seal_frame(&self.plaintext)?);
        self.plaintext.clear();
        Ok(())
    }
}

impl Write for BackupWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let len = bytes.len().min(FRAME_LEN - self.plaintext.len());
        self.plaintext.extend_from_slice(&bytes[..len]);
        if self.plaintext.len() == FRAME_LEN {
            self.end_frame()?;
        }
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decrypts a backup of any version from `input`, which is the file at `path`. It passes `visit_row`
/// the table's name and the text of each row, and returns the document, or `None` for another kind of file.
pub fn read_backup<T: DeserializeOwned>(
    mut input: impl Read,
    passphrase: &str,
    path: &Path,
    mut visit_row: impl FnMut(&str, &str),
) -> Result<Option<T>, Error> {
    let damaged = || Error::Damaged { path: path.to_owned() };
    let mut read_bytes = |max_len: usize| {
        let mut bytes = Vec::new();
        input.by_ref().take(max_len as u64).read_to_end(&mut bytes).add_context("read", path)?;
        Ok::<_, Error>(bytes)
    };
    let mut header = read_bytes(HEADER_LEN + SALT_LEN)?;
    if !crate::is_archive(&header) {
        return Ok(None);
    }
    let (version, salt) = Format::BACKUP.split_header(&header, path)?;
    if version < FIRST_FRAMED_VERSION {
        header.extend(read_bytes(usize::MAX)?);
        let json = crate::unseal_archive(&header, passphrase, path)?;
        // A key file is sealed in the same way.
        let parse_document = || serde_json::from_slice(&json).map_err(|_| damaged());
        return json.starts_with(b"{").then(parse_document).transpose();
    }
    let salt = salt.try_into().map_err(|_| damaged())?;
    let mut cipher = FrameCipher::new(passphrase, salt).add_context("decrypt", path)?;
    let (mut line, mut document) = (Zeroizing::new(Vec::new()), None);
    loop {
        let plaintext = cipher.open_frame(&read_bytes(STORED_FRAME_LEN)?, path)?;
        for part in plaintext.split_inclusive(|&byte| byte == b'\n') {
            line.extend_from_slice(part);
            if !line.ends_with(b"\n") {
                continue;
            }
            if line.starts_with(b"{") {
                document = Some(serde_json::from_slice(&line).map_err(|_| damaged())?);
            } else {
                let (table_name, row): (String, Zeroizing<String>) =
                    serde_json::from_slice(&line).map_err(|_| damaged())?;
                visit_row(&table_name, &row);
            }
            line.clear();
        }
        if plaintext.len() < FRAME_LEN {
            return document.ok_or_else(damaged).map(Some);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn write_backup(row: &str) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = BackupWriter::new("words", directory.path()).unwrap();
        writer.write_row("t", row).unwrap();
        let mut content = Vec::new();
        writer.finish(&json!({})).unwrap().read_to_end(&mut content).unwrap();
        content
    }

    fn read_rows(content: &[u8], passphrase: &str) -> Result<Vec<String>, Error> {
        let mut rows = Vec::new();
        let document: Option<Value> =
            read_backup(content, passphrase, Path::new(""), |_, row| rows.push(row.to_owned()))?;
        assert_eq!(document, Some(json!({})));
        Ok(rows)
    }

    #[test]
    fn backup_opens_wherever_its_last_frame_ends() {
        let other_len = "[\"t\",\"\"]\n{}\n".len();
        for len in [other_len, FRAME_LEN - 1, FRAME_LEN, FRAME_LEN + 1, 40 * FRAME_LEN] {
            let row = "x".repeat(len - other_len);
            assert!(read_rows(&write_backup(&row), " words ").unwrap() == [row]);
        }
    }

    #[test]
    fn truncated_extended_reordered_or_altered_backup_is_damaged() {
        let content = write_backup(&"x".repeat(2 * FRAME_LEN));
        assert!(matches!(read_rows(&content, "other"), Err(Error::WrongPassphrase)));
        let (header, frames) = content.split_at(HEADER_LEN + SALT_LEN);
        let [first, second, last] = Vec::from_iter(frames.chunks(STORED_FRAME_LEN))[..] else {
            panic!("expected three frames");
        };
        let flip_bit = |index: usize| {
            let mut altered = content.clone();
            altered[index] ^= 1;
            altered
        };
        for damaged in [
            [header, first, second].concat(),
            [header, first, last].concat(),
            [header, second, first, last].concat(),
            [header, first, second, last, b"x"].concat(),
            content[..HEADER_LEN + 3].to_vec(),
            flip_bit(HEADER_LEN),
            flip_bit(content.len() / 2),
        ] {
            assert!(matches!(read_rows(&damaged, "words"), Err(Error::Damaged { .. })));
        }
    }
}
