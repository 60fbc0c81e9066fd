//! The content of an unfinished download: a sparse file, encrypted if there is a passphrase.
//!
//! Encryption is an XOR with a keystream for the file's name. A position only ever holds one value,
//! and the content hash authenticates it. Every encrypted chunk has the full length, since an exact
//! size would identify the recording. A chunk of zeros on disk is a hole, and reads as zeros.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use positioned_io::{ReadAt, WriteAt};
use vesna_proto::CHUNK_LEN;

use crate::cipher::Cipher;
use crate::platform;

pub(crate) const PLAINTEXT_EXTENSION: &str = "part";
const ENCRYPTED_EXTENSION: &str = "sealed";

pub(crate) struct ContentFile {
    file: File,
    keystream: Option<blake3::OutputReader>,
}

impl ContentFile {
    /// Opens or creates the file at `path`, from [`select_path`], for content of `size` bytes.
    pub(crate) fn open_for_writing(path: &Path, size: u64, cipher: &Cipher) -> io::Result<Self> {
        // The file keeps the default permissions, because it may be renamed to its destination.
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let keystream = derive_keystream(path, cipher);
        if keystream.is_none() && file.metadata()?.len() > size {
            file.set_len(size)?;
        }
        Ok(Self { file, keystream })
    }

    pub(crate) fn open_for_reading(path: &Path, cipher: &Cipher) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, keystream: derive_keystream(path, cipher) })
    }

    pub(crate) fn file(&self) -> &File {
        &self.file
    }

    /// Writes the chunk `data`, which starts at `offset`.
    pub(crate) fn write_chunk(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let Some(keystream) = &self.keystream else { return self.file.write_all_at(offset, data) };
        let mut chunk = [0; CHUNK_LEN];
        apply_keystream(keystream, offset, data, &mut chunk);
        self.file.write_all_at(offset, &chunk)
    }

    /// Returns a reader of the plaintext, which has `size` bytes.
    pub(crate) fn into_reader(self, size: u64) -> impl Read {
        positioned_io::Cursor::new(self).take(size)
    }
}

impl ReadAt for ContentFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(keystream) = &self.keystream else { return self.file.read_at(position, buffer) };
        let start = (position % CHUNK_LEN as u64) as usize;
        let mut chunk = [0; CHUNK_LEN];
        // A regular file gives a short read only at its end.
        let stored_len = self.file.read_at(position - start as u64, &mut chunk)?;
        let len = stored_len.saturating_sub(start).min(buffer.len());
        if chunk == [0; CHUNK_LEN] {
            buffer[..len].fill(0)
        } else {
            apply_keystream(keystream, position, &chunk[start..], &mut buffer[..len])
        }
        Ok(len)
    }
}

/// Returns the path of the content whose path without an extension is `base_path`.
pub(crate) fn select_path(base_path: &Path, cipher: &Cipher) -> PathBuf {
    let plaintext_path = base_path.with_extension(PLAINTEXT_EXTENSION);
    if cipher.master_key().is_none() || plaintext_path.exists() {
        plaintext_path
    } else {
        base_path.with_extension(ENCRYPTED_EXTENSION)
    }
}

pub(crate) fn is_encrypted(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == ENCRYPTED_EXTENSION)
}

/// Durably writes the content at `source_path`, which `source_cipher` opens, to `base_path`, with the encrypted extension.
pub(crate) fn write_encrypted_copy(
    source_path: &Path,
    source_cipher: &Cipher,
    base_path: &Path,
    cipher: &Cipher,
) -> io::Result<()> {
    let source = ContentFile::open_for_reading(source_path, source_cipher)?;
    let path = base_path.with_extension(ENCRYPTED_EXTENSION);
    let write_copy = || {
        let size = source.file.metadata()?.len();
        let mut copy = ContentFile::open_for_writing(&path, size, cipher)?;
        for offset in (0..size).step_by(CHUNK_LEN) {
            let mut chunk = [0; CHUNK_LEN];
            source.read_at(offset, &mut chunk)?;
            if chunk != [0; CHUNK_LEN] {
                copy.write_chunk(offset, &chunk)?;
            }
        }
        copy.file.set_len(size.next_multiple_of(CHUNK_LEN as u64))?;
        copy.file.sync_all()?;
        platform::sync_parent(&path)
    };
    write_copy().inspect_err(|_| _ = fs::remove_file(&path))
}

fn derive_keystream(path: &Path, cipher: &Cipher) -> Option<blake3::OutputReader> {
    let name = path.file_stem().filter(|_| is_encrypted(path))?;
    cipher.derive_keystream("vesna 2 stored content", name.as_encoded_bytes())
}

/// Fills `output` with the keystream from `position` on, XORed with as much `input` as there is.
fn apply_keystream(
    keystream: &blake3::OutputReader,
    position: u64,
    input: &[u8],
    output: &mut [u8],
) {
    let mut keystream = keystream.clone();
    keystream.set_position(position);
    keystream.fill(output);
    output.iter_mut().zip(input).for_each(|(byte, input)| *byte ^= input);
}
