//! The header with which every file in the data directory starts: its kind and its version.
//!
//! Each format has a version of its own. A change of a layout raises it, and keeps a reader for
//! every earlier version that was released.

use std::path::Path;

use crate::Error;

/// The length of a header, in bytes.
pub(crate) const HEADER_LEN: usize = 8;

/// The kind of a stored file, and the version in which it is written.
#[derive(Clone, Copy)]
pub(crate) struct Format {
    kind: u8,
    pub(crate) version: u8,
}

impl Format {
    /// Reads the header of any document. Its `DocumentFormat` has the version that is written.
    pub(crate) const ANY_DOCUMENT: Self = Self::new(b'D', u8::MAX);
    /// Version 2 has tables that earlier releases would skip, with the user's withdrawals.
    pub(crate) const ARCHIVE: Self = Self::new(b'A', 2);
    /// Version 3 has the manifest's rows in their compact encoding, and version 4 has frames. A key
    /// file stays an `ARCHIVE`.
    pub(crate) const BACKUP: Self = Self::new(b'A', 4);
    pub(crate) const COPY: Self = Self::new(b'M', 2);
    pub(crate) const INDEX: Self = Self::new(b'I', 3);
    pub(crate) const KEYS: Self = Self::new(b'K', 1);
    pub(crate) const PASSPHRASE: Self = Self::new(b'P', 2);
    pub(crate) const TREE: Self = Self::new(b'T', 2);

    pub(crate) const fn new(kind: u8, version: u8) -> Self {
        Self { kind, version }
    }

    pub(crate) fn build_header(self) -> [u8; HEADER_LEN] {
        [b'v', b'e', b's', b'n', b'a', b'-', self.kind, self.version]
    }

    /// Returns whether the header at the start of `content` has this kind, if there is a header.
    pub(crate) fn has_kind(self, content: &[u8]) -> Option<bool> {
        Some(*content.strip_prefix(&self.build_header()[..HEADER_LEN - 2])?.first()? == self.kind)
    }

    /// Returns the stored version, from 1 to `self.version`, and what follows the header in
    /// `content`, which was read from `path`.
    pub(crate) fn split_header<'a>(
        self,
        content: &'a [u8],
        path: &Path,
    ) -> Result<(u8, &'a [u8]), Error> {
        match content.strip_prefix(&self.build_header()[..HEADER_LEN - 1]) {
            Some(&[version, ..]) if version > self.version => {
                Err(Error::UnsupportedVersion { path: path.to_owned(), version })
            }
            Some([version @ 1..=u8::MAX, body @ ..]) => Ok((*version, body)),
            _ => Err(Error::Damaged { path: path.to_owned() }),
        }
    }
}
