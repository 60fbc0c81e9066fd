//! The paths under which a catalog lists files, and their digests.

use vesna_proto::terms::{cut_name, cut_text};
use vesna_proto::{ContentHash, FileInfo};

use crate::collection::is_forbidden_in_path;
use crate::{Collection, CollectionMember};

impl Collection {
    /// Describes the files as a catalog lists them, in a directory that is named after the title.
    pub fn describe_members(&self) -> impl Iterator<Item = FileInfo> {
        self.members.iter().map(|CollectionMember { path, size, hash, tags }| {
            let file = FileInfo { tags: tags.clone(), ..FileInfo::new_unnamed(*hash, *size) };
            replace_path(file, &join_path(&self.title, path))
        })
    }
}

pub(super) fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

pub(super) fn replace_path(file: FileInfo, path: &str) -> FileInfo {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
    FileInfo { directory: directory.to_owned(), name: name.to_owned(), ..file }
}

/// Returns `path` as a shard stores it: without control characters, and with both parts cut.
pub(super) fn to_listed_path(path: &str) -> String {
    let path = path.replace(char::is_control, " ");
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
    join_path(&cut_text(directory, u8::MAX.into()), &cut_name(name, u8::MAX.into()))
}

pub(super) fn format_listed_path(file: &FileInfo) -> String {
    to_listed_path(&join_path(&file.directory, &file.name))
}

/// Returns `title` as an edition's name has it. Titles are compared only in that form.
pub(super) fn to_title_stem(title: &str) -> String {
    title.replace('/', "-")
}

/// Returns each start of `path` that may be a collection's title, as a stem, and the rest.
pub(super) fn iter_title_splits(path: &str) -> impl Iterator<Item = (String, &str)> {
    path.match_indices('/').map(|(index, _)| (to_title_stem(&path[..index]), &path[index + 1..]))
}

/// Returns whether `path` ends with the components that have `digest`.
pub(super) fn has_suffix_digest(path: &str, digest: u64) -> bool {
    let starts = path.match_indices('/').map(|(index, _)| index + 1);
    starts.chain([0]).any(|start| compute_digest(&path[start..]) == digest)
}

/// A collection replaces the characters that a path must not have, and the library sends them.
pub(super) fn compute_digest(path: &str) -> u64 {
    let is_replaced = |character| character != '/' && is_forbidden_in_path(character);
    let hash = blake3::hash(path.replace(is_replaced, "_").as_bytes());
    truncate_hash(&ContentHash(hash.into()))
}

pub(super) fn truncate_hash(hash: &ContentHash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
