//! Writes the data directories and the shared files of one machine's nodes.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use vesna_node::ContentHash;
use vesna_node::provision::{NodeSpec, provision_node};
use vesna_scenario::{Content, FaultAction, File, Id, NodeId, Scenario};

use crate::node_process::{NodePaths, NodeSettings};

/// The secret from which every test network derives its keys. Test networks hide nothing.
const NETWORK_SEED: [u8; 32] = *b"vesna-testnet: public key seed 1";

/// A merge hashes files up to this size itself, so that shards need not list millions of hashes.
pub(crate) const MAX_SMALL_FILE_SIZE: u64 = 64 * 1024;

/// A node on this machine.
pub(crate) struct LocalNode {
    pub(crate) paths: NodePaths,
    pub(crate) share: PathBuf,
    pub(crate) settings: NodeSettings,
}

/// The files that this machine's nodes hold or fetch, and where their copies are.
pub(crate) struct LocalFiles<'a> {
    scenario: &'a Scenario,
    copies: Vec<(&'a File, Vec<(NodeId, PathBuf)>)>,
    /// The copies that a `corrupt_file` fault damages. They are never hard links.
    corrupted_copies: HashSet<(NodeId, &'a Id)>,
    fetched_files: HashSet<&'a Id>,
}

impl<'a> LocalFiles<'a> {
    /// Assigns the paths. `scenario` must hold only the actions of `nodes`.
    pub(crate) fn new(scenario: &'a Scenario, nodes: &HashMap<NodeId, LocalNode>) -> Self {
        let mut used_names = HashSet::new();
        let mut copies = Vec::new();
        for (index, file) in scenario.files.iter().enumerate() {
            let paths = file.holders.iter().filter_map(|&holder| {
                let share = &nodes.get(&holder)?.share;
                let path = match used_names.insert((holder, &file.name)) {
                    true => share.join(&file.name),
                    false => share.join(format!("same-name-{index}")).join(&file.name),
                };
                Some((holder, path))
            });
            copies.push((file, paths.collect()));
        }
        let corrupted_copies = (scenario.faults())
            .filter(|fault| fault.action == FaultAction::CorruptFile)
            .filter_map(|fault| Some((fault.node, fault.file.as_ref()?)))
            .collect();
        let fetched_files = scenario.fetches().map(|fetch| &fetch.file).collect();
        Self { scenario, copies, corrupted_copies, fetched_files }
    }

    /// Writes every copy. The copies of one file are hard links to one another.
    pub(crate) fn write_copies(&self) -> Result<()> {
        let paths = self.copies.iter().flat_map(|(_, copies)| copies);
        let directories: HashSet<_> = paths.filter_map(|(_, path)| path.parent()).collect();
        directories.into_iter().try_for_each(fs::create_dir_all)?;
        self.copies.par_iter().with_max_len(16).try_for_each(|(file, copies)| {
            let mut original = None;
            for (holder, path) in copies {
                let is_private = self.corrupted_copies.contains(&(*holder, &file.id));
                match original {
                    Some(original) if !is_private => fs::hard_link(original, path),
                    _ => write_content(&self.scenario.get_content(file), path),
                }
                .with_context(|| format!("cannot write {}", path.display()))?;
                original = original.or((!is_private).then_some(path));
            }
            Ok(())
        })
    }

    /// Returns the hashes of the files that are fetched or damaged here, and of the large files
    /// whose first started holder is here.
    pub(crate) fn compute_hashes(&self, whole_scenario: &Scenario) -> HashMap<Id, ContentHash> {
        let corrupted: HashSet<_> = self.corrupted_copies.iter().map(|&(_, id)| id).collect();
        (self.copies.par_iter().with_max_len(16))
            .filter(|(file, copies)| {
                let first_holder =
                    file.holders.iter().find(|&&node| whole_scenario.is_started(node));
                let is_first_copy = copies.iter().any(|(node, _)| Some(node) == first_holder);
                (file.size > MAX_SMALL_FILE_SIZE && is_first_copy)
                    || self.fetched_files.contains(&file.id)
                    || corrupted.contains(&file.id)
            })
            .map(|(file, _)| {
                (file.id.clone(), ContentHash(self.scenario.get_content(file).compute_hash()))
            })
            .collect()
    }

    /// Returns the paths of the copies that `corrupt_file` faults damage.
    pub(crate) fn find_corrupted_paths(&self) -> HashMap<(NodeId, Id), PathBuf> {
        (self.copies.iter())
            .flat_map(|(file, copies)| copies.iter().map(|(node, path)| (*node, &file.id, path)))
            .filter(|&(node, id, _)| self.corrupted_copies.contains(&(node, id)))
            .map(|(node, id, path)| ((node, id.clone()), path.clone()))
            .collect()
    }
}

/// Creates each node's directories, identity and friend list.
pub(crate) fn provision_nodes(nodes: &HashMap<NodeId, LocalNode>) -> Result<()> {
    nodes.par_iter().try_for_each(|(&index, LocalNode { paths, share, settings })| {
        fs::create_dir_all(&paths.root)?;
        fs::write(&paths.settings, serde_json::to_vec(settings)?)?;
        let spec = NodeSpec {
            network_seed: NETWORK_SEED,
            index,
            friends: settings.friends.clone(),
            entries: settings.entries.clone(),
            shares: share.exists().then(|| share.clone()).into_iter().collect(),
        };
        provision_node(&paths.data, &spec).with_context(|| format!("cannot create node {index}"))
    })
}

/// Flips the byte in the middle of the file at `path`, and keeps its modification time.
pub(crate) fn corrupt_file(path: &Path) -> io::Result<()> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    let metadata = file.metadata()?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, metadata.len() / 2)?;
    file.write_all_at(&[!byte[0]], metadata.len() / 2)?;
    file.set_modified(metadata.modified()?)
}

fn write_content(content: &Content, path: &Path) -> io::Result<()> {
    let file = fs::File::create_new(path)?;
    file.set_len(content.size)?;
    let mut buffer = Vec::new();
    content.list_extents(0..content.size).try_for_each(|extent| {
        buffer.resize((extent.end - extent.start) as usize, 0);
        content.read_at(extent.start, &mut buffer);
        file.write_all_at(&buffer, extent.start)
    })
}
