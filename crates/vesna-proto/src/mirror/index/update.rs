//! How a maintainer brings an index up to date with the shards of its catalog.

use std::collections::BTreeMap;
use std::io;

use crate::mirror::catalog::ShardEntry;
use crate::mirror::index::IndexNode;
use crate::mirror::index::node::{Body, Child, IndexedFile, Key};
use crate::mirror::index_list::{Index, MAX_BODY_LEN, MAX_NODE_COUNT, NodeReference};
use crate::mirror::omission::is_recording;
use crate::mirror::{Catalog, ShardSource};
use crate::{ContentHash, FileInfo};

/// The changes that are applied at once. It bounds the memory for indexing a whole catalog.
const BATCH_LEN: usize = if cfg!(test) { 500 } else { 100_000 };

/// What a node is filled to. The children of one leaf must fit into a branch, and may be longer than
/// its files by a part, and by [`DIRECTORY_OVERHEAD`] for each subdirectory.
const MAX_RUN_LEN: usize = MAX_BODY_LEN - 1024;
const DIRECTORY_OVERHEAD: usize = 8;

/// The stored shards and index nodes of a catalog.
pub trait IndexStore: ShardSource {
    /// Returns the content of the node `hash`, which the new index replaces or writes again. The error
    /// for a missing one is `NotFound`.
    fn take_node(&mut self, hash: &ContentHash) -> io::Result<Vec<u8>>;

    /// Stores the node `content`, so that [`Self::take_node`] finds it.
    fn write_node(&mut self, content: &[u8]) -> io::Result<()>;
}

enum Change {
    Add(IndexedFile),
    Remove(IndexedFile),
}

impl Index {
    /// Returns the index of `catalog`, of which `previous` is an earlier state.
    ///
    /// It is built anew if `previous` has none, or if that lacks a node or a removed file. So no
    /// damage, and no change of the rules for dates, keeps a withdrawn name in an index.
    pub(in super::super) fn build(
        catalog: &Catalog,
        previous: &Catalog,
        store: &mut dyn IndexStore,
    ) -> io::Result<Self> {
        if previous.index.is_some() {
            match Self::apply_difference(catalog, previous, store) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return result,
            }
        }
        Self::apply_difference(catalog, &Catalog::default(), store)
    }

    fn apply_difference(
        catalog: &Catalog,
        previous: &Catalog,
        store: &mut dyn IndexStore,
    ) -> io::Result<Self> {
        let mut root = previous.index.as_ref().map(|index| index.root);
        let node_sizes = previous.index.as_ref().map(|index| index.node_sizes.clone());
        let mut writer = TreeWriter { store, node_sizes: node_sizes.unwrap_or_default() };
        let mut changes = Vec::new();
        for index in 0..catalog.slots.len().max(previous.slots.len()) as u32 {
            let (old, new) = (previous.get_entry(index), catalog.get_entry(index));
            if old != new {
                let mut removed = read_recordings(writer.store, old)?;
                for (hash, file) in read_recordings(writer.store, new)? {
                    if removed.get(&hash) == Some(&file) {
                        _ = removed.remove(&hash)
                    } else {
                        changes.push(Change::Add(IndexedFile::new(file)))
                    }
                }
                changes.extend(removed.into_values().map(IndexedFile::new).map(Change::Remove));
            }
            if changes.len() >= BATCH_LEN {
                root = Some(writer.update_root(root, std::mem::take(&mut changes))?);
            }
        }
        let root = match root {
            Some(root) if changes.is_empty() => root,
            _ => writer.update_root(root, changes)?,
        };
        if writer.node_sizes.len() > MAX_NODE_COUNT {
            return Err(io::Error::other(format!("an index has at most {MAX_NODE_COUNT} nodes")));
        }
        Ok(Self { root, node_sizes: writer.node_sizes })
    }
}

/// Returns the recordings in the shard of `entry`, unless that only repeats them with priority.
fn read_recordings(
    store: &dyn IndexStore,
    entry: Option<ShardEntry>,
) -> io::Result<BTreeMap<ContentHash, FileInfo>> {
    let shard = entry.filter(|entry| !entry.is_priority).map(|entry| store.read_shard(&entry.hash));
    let files = shard.transpose()?.unwrap_or_default().files.into_iter().filter(is_recording);
    Ok(files.map(|file| (file.hash, file)).collect())
}

/// In its methods, `depth` is the number of names in the path of the directory that they change.
struct TreeWriter<'a> {
    store: &'a mut dyn IndexStore,
    node_sizes: BTreeMap<ContentHash, u32>,
}

impl TreeWriter<'_> {
    fn update_root(
        &mut self,
        root: Option<NodeReference>,
        changes: Vec<Change>,
    ) -> io::Result<NodeReference> {
        let body = root.map(|root| self.take_node(root)).transpose()?;
        let children = match body.unwrap_or(Body::Leaf(Vec::new())) {
            Body::Leaf(files) => match apply_changes(files, changes)? {
                files if sum_file_lens(&files) <= MAX_RUN_LEN => {
                    return self.write_node(&Body::Leaf(files));
                }
                files => self.write_files(0, files)?,
            },
            Body::Branch(children) => self.update_children(0, children, changes)?,
        };
        self.write_directory(children)
    }

    /// Applies `changes` to the `children` of one branch, and returns the new ones.
    fn update_children(
        &mut self,
        depth: usize,
        children: Vec<Child>,
        changes: Vec<Change>,
    ) -> io::Result<Vec<Child>> {
        let add_key = |change: Change| match &change {
            Change::Add(file) | Change::Remove(file) => (file.derive_key(depth), change),
        };
        let mut changes = Vec::from_iter(changes.into_iter().map(add_key));
        changes.sort_by(|left, right| left.0.cmp(&right.0));
        let mut changes = changes.into_iter().peekable();
        let mut take_changes = |is_taken: &dyn Fn(&Key) -> bool| {
            let taken = std::iter::from_fn(|| changes.next_if(|(key, _)| is_taken(key)));
            Vec::from_iter(taken.map(|(_, change)| change))
        };
        let mut updated = Vec::new();
        let mut runs = children.chunk_by(|left, right| left.node == right.node).peekable();
        while let Some(run @ [child, ..]) = runs.next() {
            // The branch of a subdirectory takes no sibling, so an earlier one starts a leaf.
            let is_subdirectory = !child.is_in_leaf && child.last_key.is_none();
            let changes = if is_subdirectory {
                let earlier = take_changes(&|key| *key < child.first_key);
                updated.extend(self.write_files(depth, apply_changes(Vec::new(), earlier)?)?);
                take_changes(&|key| *key == child.first_key)
            } else {
                let end_key = runs.peek().map(|next| &next[0].first_key);
                take_changes(&|key| end_key.is_none_or(|end_key| key < end_key))
            };
            if changes.is_empty() {
                updated.extend_from_slice(run);
                continue;
            }
            match self.take_node(child.node)? {
                Body::Leaf(files) => {
                    updated.extend(self.write_files(depth, apply_changes(files, changes)?)?);
                }
                Body::Branch(inner) if is_subdirectory => {
                    let inner = self.update_children(depth + 1, inner, changes)?;
                    updated.extend(self.write_subdirectory(child.first_key.clone(), inner)?);
                }
                Body::Branch(inner) => {
                    let inner = self.update_children(depth, inner, changes)?;
                    updated.extend(self.write_parts(inner)?);
                }
            }
        }
        let later = apply_changes(Vec::new(), take_changes(&|_| true))?;
        updated.extend(self.write_files(depth, later)?);
        Ok(updated)
    }

    /// Stores `files`, which are all that is below some neighbouring children, and returns those.
    fn write_files(&mut self, depth: usize, files: Vec<IndexedFile>) -> io::Result<Vec<Child>> {
        let mut groups = BTreeMap::<Key, Vec<IndexedFile>>::new();
        for file in files {
            groups.entry(file.derive_key(depth)).or_default().push(file);
        }
        let (mut children, mut small_groups) = (Vec::new(), Vec::new());
        for (key, files) in groups {
            if key.is_directory() && sum_file_lens(&files) > MAX_RUN_LEN {
                self.write_leaves(std::mem::take(&mut small_groups), &mut children)?;
                let inner = self.write_files(depth + 1, files)?;
                children.extend(self.write_subdirectory(key, inner)?);
            } else if key.is_directory() {
                small_groups.push((key, files));
            } else {
                small_groups.extend(files.into_iter().map(|file| (key.clone(), vec![file])));
            }
        }
        self.write_leaves(small_groups, &mut children)?;
        Ok(children)
    }

    /// Packs `groups`, each a subdirectory that fits into a leaf or one file, and appends their children.
    fn write_leaves(
        &mut self,
        groups: Vec<(Key, Vec<IndexedFile>)>,
        children: &mut Vec<Child>,
    ) -> io::Result<()> {
        for run in split_evenly(groups, |(_, files)| sum_file_lens(files) + DIRECTORY_OVERHEAD) {
            let sum_totals = |files: &[IndexedFile]| files.iter().map(|it| (&it.file).into()).sum();
            let totals = Vec::from_iter(run.iter().map(|(_, files)| sum_totals(files)));
            let (keys, files): (Vec<_>, Vec<_>) = run.into_iter().unzip();
            let node = self.write_node(&Body::Leaf(files.into_iter().flatten().collect()))?;
            let create_child = |first_key: &Key, last_key, totals| Child {
                first_key: first_key.clone(),
                last_key,
                totals,
                node,
                is_in_leaf: true,
            };
            let directory_count = keys.partition_point(Key::is_directory);
            let directories = keys.iter().zip(&totals).take(directory_count);
            children.extend(directories.map(|(key, &totals)| create_child(key, None, totals)));
            if let Some(first_key) = keys.get(directory_count) {
                let totals = totals[directory_count..].iter().copied().sum();
                children.push(create_child(first_key, keys.last().cloned(), totals));
            }
        }
        Ok(())
    }

    /// Returns the subdirectory `key` with `children`, unless it is empty.
    fn write_subdirectory(&mut self, key: Key, children: Vec<Child>) -> io::Result<Option<Child>> {
        if children.is_empty() {
            return Ok(None);
        }
        let totals = children.iter().map(|child| child.totals).sum();
        let node = self.write_directory(children)?;
        Ok(Some(Child { first_key: key, last_key: None, totals, node, is_in_leaf: false }))
    }

    /// Returns the branch that has `children`, through as many levels of parts as they need.
    fn write_directory(&mut self, mut children: Vec<Child>) -> io::Result<NodeReference> {
        while children.iter().map(Child::compute_len).sum::<usize>() > MAX_RUN_LEN {
            children = self.write_parts(children)?;
        }
        self.write_node(&Body::Branch(children))
    }

    /// Divides `children` among branches, and returns a part for each.
    ///
    /// The children of one leaf stay together, since a change of the leaf replaces all of them.
    fn write_parts(&mut self, children: Vec<Child>) -> io::Result<Vec<Child>> {
        let runs = Vec::from_iter(children.chunk_by(|left, right| left.node == right.node));
        let mut parts = Vec::new();
        for runs in split_evenly(runs, |run| run.iter().map(Child::compute_len).sum()) {
            let children = runs.concat();
            let (first, last) = (&children[0], &children[children.len() - 1]);
            parts.push(Child {
                first_key: first.first_key.clone(),
                last_key: Some(last.last_key.as_ref().unwrap_or(&last.first_key).clone()),
                totals: children.iter().map(|child| child.totals).sum(),
                is_in_leaf: false,
                node: self.write_node(&Body::Branch(children))?,
            });
        }
        Ok(parts)
    }

    /// Reads `node`, which the caller replaces.
    fn take_node(&mut self, node: NodeReference) -> io::Result<Body> {
        self.node_sizes.remove(&node.hash);
        let decoded = IndexNode::decode(&self.store.take_node(&node.hash)?);
        Ok(decoded.map_err(|_| io::ErrorKind::NotFound)?.0)
    }

    fn write_node(&mut self, body: &Body) -> io::Result<NodeReference> {
        let content = body.encode();
        self.store.write_node(&content)?;
        let (hash, size) = (ContentHash::from_content(&content), content.len() as u32);
        self.node_sizes.insert(hash, size);
        Ok(NodeReference { hash, size })
    }
}

/// Fails with `NotFound` if a removed file is neither in `files` nor added.
fn apply_changes(
    mut files: Vec<IndexedFile>,
    changes: Vec<Change>,
) -> io::Result<Vec<IndexedFile>> {
    let mut removed = BTreeMap::<ContentHash, Vec<IndexedFile>>::new();
    for change in changes {
        match change {
            Change::Add(added) => files.push(added),
            Change::Remove(file) => removed.entry(file.file.hash).or_default().push(file),
        }
    }
    files.retain(|file| {
        let Some(candidates) = removed.get_mut(&file.file.hash) else { return true };
        let index = candidates.iter().position(|candidate| candidate == file);
        index.map(|index| candidates.swap_remove(index)).is_none()
    });
    if removed.values().all(Vec::is_empty) {
        Ok(files)
    } else {
        Err(io::ErrorKind::NotFound.into())
    }
}

fn sum_file_lens(files: &[IndexedFile]) -> usize {
    files.iter().map(IndexedFile::compute_len).sum()
}

/// Divides `items` into few runs of similar length, none of which exceeds [`MAX_RUN_LEN`].
fn split_evenly<T>(items: Vec<T>, compute_len: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let lens = Vec::from_iter(items.iter().map(compute_len));
    let total_len: usize = lens.iter().sum();
    let target_len = total_len.div_ceil(total_len.div_ceil(MAX_RUN_LEN).max(1));
    let (mut runs, mut run_len) = (Vec::<Vec<T>>::new(), 0);
    for (item, len) in items.into_iter().zip(lens) {
        match runs.last_mut() {
            Some(run) if run_len < target_len && run_len + len <= MAX_RUN_LEN => run.push(item),
            _ => {
                runs.push(vec![item]);
                run_len = 0;
            }
        }
        run_len += len;
    }
    runs
}
