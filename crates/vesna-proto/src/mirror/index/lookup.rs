//! How a listener finds one directory of an index.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::FileInfo;
use crate::mirror::index::node::{Body, Child, IndexedFile, Key, split_path};
use crate::mirror::index::{IndexNode, IndexTotals};
use crate::mirror::index_list::NodeReference;

/// The most levels of parts in one directory. Three hold the largest index, and each costs a flood.
const MAX_PART_DEPTH: usize = if cfg!(test) { 16 } else { 4 };

/// A directory of an index, or a part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexListing {
    /// The sum over `entries`.
    #[serde(flatten)]
    pub totals: IndexTotals,
    /// Subdirectories by name, and then files by date and name. A part has a run of those.
    pub entries: Vec<IndexEntry>,
}

/// One row of an [`IndexListing`]. Its texts and totals are the claims of the catalog's signer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/internals/api.md describes the fields")]
pub enum IndexEntry {
    Directory {
        name: String,
        #[serde(flatten)]
        totals: IndexTotals,
    },
    Part {
        /// Counts the parts of its listing from 1.
        number: usize,
        first_name: String,
        last_name: String,
        #[serde(flatten)]
        totals: IndexTotals,
    },
    File(FileInfo),
}

/// Why [`list_directory`] has no result.
#[derive(Debug, PartialEq, Eq)]
pub enum LookupError<E> {
    /// The index has no such directory or part.
    NotFound,
    /// A node does not follow the format.
    Malformed,
    /// The error of `read_node`.
    Read(E),
}

/// Lists the directory `path` below `root`, or the part of it that `part_numbers` lead to.
///
/// `read_node` gets each node on the way from the root, and returns its verified content.
pub fn list_directory<E, C: AsRef<[u8]>>(
    root: NodeReference,
    path: &str,
    mut part_numbers: &[usize],
    mut read_node: impl FnMut(NodeReference) -> Result<C, E>,
) -> Result<IndexListing, LookupError<E>> {
    let path = String::from_iter(path.nfc());
    let names = Vec::from_iter(split_path(&path));
    let (mut node, mut depth, mut part_depth) = (root, 0, 0);
    loop {
        let content = read_node(node).map_err(LookupError::Read)?;
        let children = match IndexNode::decode(content.as_ref()) {
            Ok(IndexNode(Body::Branch(children))) if part_depth <= MAX_PART_DEPTH => children,
            Ok(IndexNode(Body::Leaf(mut files))) => {
                files.retain(|file| {
                    split_path(&file.file.directory).take(names.len()).eq(names.iter().copied())
                        && (part_depth == 0 || file.get_directory(depth).is_none())
                });
                if !part_numbers.is_empty() || (files.is_empty() && !names.is_empty()) {
                    return Err(LookupError::NotFound);
                }
                return Ok(list_files(names.len(), files));
            }
            _ => return Err(LookupError::Malformed),
        };
        let child = match (names.get(depth), part_numbers.split_first()) {
            (Some(name), _) => find_child(&children, &Key::for_directory(name)),
            (None, Some((number, rest))) => {
                part_numbers = rest;
                let mut parts = children.iter().filter(|child| child.last_key.is_some());
                number.checked_sub(1).and_then(|index| parts.nth(index))
            }
            (None, None) => return Ok(list_children(children)),
        };
        let child = child.ok_or(LookupError::NotFound)?;
        node = child.node;
        (depth, part_depth) =
            if child.last_key.is_some() { (depth, part_depth + 1) } else { (depth + 1, 0) };
    }
}

/// Returns the subdirectory `key`, or the part that would have it.
fn find_child<'a>(children: &'a [Child], key: &Key) -> Option<&'a Child> {
    children.iter().find(|Child { first_key, last_key, .. }| {
        (first_key..=last_key.as_ref().unwrap_or(first_key)).contains(&key)
    })
}

fn list_children(children: Vec<Child>) -> IndexListing {
    let (totals, mut number) = (children.iter().map(|child| child.totals).sum(), 0);
    let convert_child = |Child { first_key, last_key, totals, .. }| match last_key {
        None => IndexEntry::Directory { name: first_key.name, totals },
        Some(Key { name: last_name, .. }) => {
            number += 1;
            IndexEntry::Part { number, first_name: first_key.name, last_name, totals }
        }
    };
    IndexListing { totals, entries: children.into_iter().map(convert_child).collect() }
}

/// Lists the directory at `depth`, which `files` are below.
fn list_files(depth: usize, files: Vec<IndexedFile>) -> IndexListing {
    let totals = files.iter().map(|indexed| (&indexed.file).into()).sum();
    let mut groups = BTreeMap::<Key, Vec<FileInfo>>::new();
    for indexed in files {
        groups.entry(indexed.derive_key(depth)).or_default().push(indexed.file);
    }
    let convert_group = |(key, mut files): (Key, Vec<FileInfo>)| {
        if key.is_directory() {
            IndexEntry::Directory { name: key.name, totals: files.iter().map(Into::into).sum() }
        } else {
            IndexEntry::File(files.swap_remove(0))
        }
    };
    IndexListing { totals, entries: groups.into_iter().map(convert_group).collect() }
}
