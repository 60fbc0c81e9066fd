//! Keyed hashes, by which the library recognizes a file without storing its name or its link.

use std::ffi::OsStr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::entry::Stamp;

pub(super) const AUDIO_DIGEST_TAG: u8 = b'L';
pub(super) const CONTENT_TAG: u8 = b'c';
const DIRECTORY_ID_HINT_TAG: u8 = b'j';
const FILE_ID_TAG: u8 = b'i';
const FILE_ID_HINT_TAG: u8 = b'h';
const MEMBER_TAG: u8 = b'm';
const NAME_HINT_TAG: u8 = b'N';
const ORIGINAL_CONTENT_TAG: u8 = b'o';
const PATH_TAG: u8 = b'p';
pub(super) const RENAMED_EDIT_TAG: u8 = b'E';
pub(super) const SKETCH_TAG: u8 = b'K';
const STATE_TAG: u8 = b's';
pub(super) const UNREAD_TAG: u8 = b'U';
pub(super) const UNREVIEWED_CONTENT_TAG: u8 = b'u';

/// A property of a file or of a directory.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    Content(ContentHash),
    /// The content that a damaged file had before.
    OriginalContent(ContentHash),
    /// A content that was unrestricted although it has a sketch. A new share may accept it again.
    ApprovedContent(ContentHash),
    /// A content that was withheld for a review, or appeared in a directory which may be private.
    UnreviewedContent(ContentHash),
    /// An unreviewed content that may be private whatever its metadata, as may each edit of it.
    SuspectedContent(ContentHash),
    /// The size of a content, which selects the unread files that may have that content.
    Size(u64),
    /// The encoded bytes of a canonical path.
    Path(&'a [u8]),
    /// The last component of a path.
    Name(&'a Path),
    /// The [`Stamp::file_id`] of the directory that holds a file or a directory.
    ParentId(u64),
    /// The `size` of a file, and its `path` relative to its ancestor `directory`.
    Member {
        directory: &'a Path,
        path: &'a Path,
        size: u64,
    },
    /// Some bytes from the middle of a member.
    Sample(&'a [u8]),
    /// The path of a directory in which a scan found nothing but withdrawn files.
    PrivateParent(&'a Path),
    /// The path of a directory that may be a withdrawn one under a new name.
    SuspectedDirectory(&'a Path),
    /// The path of a share.
    Share(&'a Path),
    /// The [`Stamp::file_id`] of a removed share.
    ShareId(u64),
    /// See [`Stamp::file_id`].
    FileId(u64),
    /// An identifier that only suggests a restriction: see [`Stamp::file_id_hint`].
    FileIdHint(u64),
    /// The name of a withdrawn file that the last scan has found, and its index among those with
    /// that name. It expires like a hint.
    NameHint(&'a Path, u64),
    /// The [`Stamp::file_id_hint`] of a withdrawn or suspected directory.
    DirectoryIdHint(u64),
    /// The [`Stamp::file_id`] of a file that was downloaded, or withdrawn by itself or with its
    /// directory. It restricts each later content of that file, wherever that is found.
    WithdrawnFileId(u64),
    /// The path and the [`Stamp::file_id`] of a hard link that is shared although another is withdrawn.
    SharedLink(&'a Path, u64),
    /// The [`Stamp::get_any_id`] of a withheld file that has no entry yet.
    UnreadFile(u64),
    /// The directory of such a file, and its index among those in that directory.
    UnreadParent(&'a Path, u64),
    /// See [`Stamp::identity`].
    Identity(Stamp),
    /// See [`Stamp::state`].
    State(Stamp),
    /// The state of a withdrawn file whose sketch is stored.
    SketchedState(Stamp),
}

impl<'a> Subject<'a> {
    pub(super) fn from_path(path: &'a (impl AsRef<OsStr> + ?Sized)) -> Self {
        Self::Path(path.as_ref().as_encoded_bytes())
    }

    /// Returns the subject by which a later content of the withdrawn file with `stamp` is recognized.
    pub(super) fn from_withdrawn_file(stamp: Stamp) -> Option<Self> {
        stamp.file_id().map(Self::WithdrawnFileId).or(stamp.file_id_hint().map(Self::FileIdHint))
    }

    /// Returns the subject that makes the unread file with `stamp` wait for a review.
    pub(super) fn from_suspected_file(stamp: Stamp) -> Option<Self> {
        stamp.get_any_id().map(Self::FileIdHint)
    }

    /// Returns the subjects that identify a file or a directory whatever its content.
    pub(super) fn iter_identifiers(
        path: &'a Path,
        file_id: Option<u64>,
    ) -> impl Iterator<Item = Self> {
        std::iter::once(Self::from_path(path)).chain(file_id.map(Self::FileId))
    }
}

/// A tag for the kind of a [`Subject`], and 120 bits of its keyed hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Fingerprint(pub(super) [u8; 16]);

impl Fingerprint {
    /// Converts the fingerprint of a [`Subject::Content`] to that of [`Subject::OriginalContent`].
    pub(super) fn to_original_content(mut self) -> Self {
        self.0[0] = ORIGINAL_CONTENT_TAG;
        self
    }

    pub(super) fn is_file_id(self) -> bool {
        matches!(self.0[0], FILE_ID_TAG | FILE_ID_HINT_TAG | DIRECTORY_ID_HINT_TAG)
    }

    pub(super) fn is_name_hint(self) -> bool {
        self.0[0] == NAME_HINT_TAG
    }

    pub(super) fn is_unread(self) -> bool {
        self.0[0] == UNREAD_TAG
    }

    pub(super) fn is_content(self) -> bool {
        self.0[0] == CONTENT_TAG
    }

    pub(super) fn is_directory_hint(self) -> bool {
        self.0[0] == DIRECTORY_ID_HINT_TAG
    }

    pub(super) fn is_member(self) -> bool {
        self.0[0] == MEMBER_TAG
    }

    pub(super) fn is_state(self) -> bool {
        self.0[0] == STATE_TAG
    }

    /// Returns whether the subject is one of [`Subject::iter_identifiers`], or a [`Subject::SharedLink`].
    pub(super) fn is_identifier(self) -> bool {
        matches!(self.0[0], PATH_TAG | FILE_ID_TAG)
    }
}

/// The random key of one data directory's fingerprints.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FingerprintKey(pub(super) [u8; 32]);

impl FingerprintKey {
    /// Returns the fingerprint that the file with `stamp` keeps through edits in place and moves.
    pub(super) fn hash_file_id(&self, stamp: Stamp) -> Option<Fingerprint> {
        Some(self.compute_fingerprint(Subject::WithdrawnFileId(stamp.file_id()?)))
    }

    pub(super) fn compute_fingerprint(&self, subject: Subject<'_>) -> Fingerprint {
        let compute = |tag: u8, bytes: &[u8]| {
            let digest = blake3::keyed_hash(&self.0, bytes);
            let mut fingerprint = [tag; 16];
            fingerprint[1..].copy_from_slice(&digest.as_bytes()[..15]);
            Fingerprint(fingerprint)
        };
        // No path has a null byte.
        let encode_pair = |path: &Path, number: u64| {
            [path.as_os_str().as_encoded_bytes(), &[0], &number.to_le_bytes()].concat()
        };
        match subject {
            Subject::Content(hash) => compute(CONTENT_TAG, &hash.0),
            Subject::OriginalContent(hash) => compute(ORIGINAL_CONTENT_TAG, &hash.0),
            Subject::ApprovedContent(hash) => compute(b'A', &hash.0),
            Subject::UnreviewedContent(hash) => compute(UNREVIEWED_CONTENT_TAG, &hash.0),
            Subject::SuspectedContent(hash) => compute(b'q', &hash.0),
            Subject::SuspectedDirectory(path) => compute(b'y', path.as_os_str().as_encoded_bytes()),
            Subject::DirectoryIdHint(hint) => compute(DIRECTORY_ID_HINT_TAG, &hint.to_le_bytes()),
            Subject::Size(size) => compute(b'z', &size.to_le_bytes()),
            Subject::Path(bytes) => compute(PATH_TAG, bytes),
            Subject::Name(path) => {
                compute(b'n', path.file_name().unwrap_or_default().as_encoded_bytes())
            }
            Subject::NameHint(path, index) => {
                let name = path.file_name().unwrap_or_default().as_encoded_bytes();
                compute(NAME_HINT_TAG, &[&index.to_le_bytes(), name].concat())
            }
            Subject::ParentId(file_id) => compute(b'a', &file_id.to_le_bytes()),
            Subject::Member { directory, path, size } => {
                let suffix = &path.as_os_str().as_encoded_bytes()[directory.as_os_str().len()..];
                compute(MEMBER_TAG, &[&size.to_le_bytes(), suffix].concat())
            }
            Subject::Sample(bytes) => compute(MEMBER_TAG, bytes),
            Subject::PrivateParent(path) => compute(b'v', path.as_os_str().as_encoded_bytes()),
            Subject::Share(path) => compute(b'r', path.as_os_str().as_encoded_bytes()),
            Subject::ShareId(file_id) => compute(b'R', &file_id.to_le_bytes()),
            Subject::FileId(file_id) => compute(FILE_ID_TAG, &file_id.to_le_bytes()),
            Subject::FileIdHint(hint) => compute(FILE_ID_HINT_TAG, &hint.to_le_bytes()),
            Subject::WithdrawnFileId(file_id) => compute(b'w', &file_id.to_le_bytes()),
            Subject::SharedLink(path, file_id) => compute(PATH_TAG, &encode_pair(path, file_id)),
            Subject::UnreadFile(id) => compute(UNREAD_TAG, &id.to_le_bytes()),
            Subject::UnreadParent(path, index) => compute(UNREAD_TAG, &encode_pair(path, index)),
            Subject::Identity(stamp) => compute(
                b'd',
                <[u64; 3]>::from(stamp.identity()).map(u64::to_le_bytes).as_flattened(),
            ),
            Subject::SketchedState(stamp) => {
                compute(STATE_TAG, &self.compute_fingerprint(Subject::State(stamp)).0)
            }
            Subject::State(stamp) => {
                let ((size, modified_ns, file_id), changed_ns) = stamp.state();
                let fields = [size, modified_ns, file_id, changed_ns].map(u64::to_le_bytes);
                compute(STATE_TAG, fields.as_flattened())
            }
        }
    }
}
