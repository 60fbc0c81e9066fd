//! The header with which every file in the data directory starts.

use std::path::Path;

use crate::Error;

/// The length of a header, in bytes.
pub(crate) const HEADER_LEN: usize = 8;

/// The version of every format that this code reads and writes.
const VERSION: u8 = 1;

/// The kind of a stored file.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Format {
    Document = b'D',
    Index = b'I',
    Keys = b'K',
    Passphrase = b'P',
    Tree = b'T',
}

impl Format {
    pub(crate) fn build_header(self) -> [u8; HEADER_LEN] {
        [b'v', b'e', b's', b'n', b'a', b'-', self as u8, VERSION]
    }

    /// Returns what follows the header in `content`, which was read from `path`.
    pub(crate) fn strip_header<'a>(
        self,
        content: &'a [u8],
        path: &Path,
    ) -> Result<&'a [u8], Error> {
        match content.strip_prefix(&self.build_header()[..HEADER_LEN - 1]) {
            Some([VERSION, body @ ..]) => Ok(body),
            Some(&[version, ..]) if version > VERSION => {
                Err(Error::UnsupportedVersion { path: path.to_owned(), version })
            }
            _ => Err(Error::Damaged(path.to_owned())),
        }
    }
}
