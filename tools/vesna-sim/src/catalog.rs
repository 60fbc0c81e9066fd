//! The files of a scenario. Each is hashed once for all nodes, and its content is never stored.

use foldhash::HashMap;
use rayon::prelude::*;
use vesna_proto::tree::{self, TreeBuilder};
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Locator, Tags, Term, terms};
use vesna_scenario::{Content, File, Id, Scenario};

/// The position of a file in [`Scenario::files`].
pub(crate) type FileIndex = u32;

/// The hashes, trees and search terms of a scenario's files.
pub struct Catalog {
    /// Whether each fetched file is played while it arrives.
    pub(crate) has_playbacks: bool,
    entries: Vec<CatalogEntry>,
    index_by_id: HashMap<Id, FileIndex>,
    index_by_hash: HashMap<ContentHash, FileIndex>,
}

pub(crate) struct CatalogEntry {
    pub(crate) content: Content,
    pub(crate) info: FileInfo,
    pub(crate) locator: Locator,
    /// Sorted.
    pub(crate) terms: Vec<Term>,
    nodes: Vec<tree::Node>,
}

impl Catalog {
    /// Hashes the files of `scenario` in parallel.
    pub fn new(scenario: &Scenario) -> Self {
        let entries: Vec<_> = (scenario.files.par_iter().with_max_len(16))
            .map(|file| CatalogEntry::new(file, scenario.get_content(file)))
            .collect();
        let index_by_id = entries.iter().map(|entry| entry.content.id.clone()).zip(0..).collect();
        let index_by_hash = entries.iter().map(|entry| entry.info.hash).zip(0..).collect();
        let has_playbacks = scenario.header.listen_kbit.is_some();
        Self { has_playbacks, entries, index_by_id, index_by_hash }
    }

    /// Returns the description of the file with this `id`. Panics if there is none.
    pub fn get_info(&self, id: &Id) -> &FileInfo {
        &self.get_entry(self.get_index(id)).info
    }

    pub(crate) fn get_index(&self, id: &Id) -> FileIndex {
        self.index_by_id[id]
    }

    pub(crate) fn find_index(&self, hash: &ContentHash) -> Option<FileIndex> {
        self.index_by_hash.get(hash).copied()
    }

    pub(crate) fn get_entry(&self, index: FileIndex) -> &CatalogEntry {
        &self.entries[index as usize]
    }
}

impl CatalogEntry {
    fn new(file: &File, content: Content) -> Self {
        let mut builder = TreeBuilder::new(file.size);
        let mut nodes = Vec::with_capacity(tree::count_nodes(file.size) as usize);
        let mut buffer = vec![0; file.size.min(CHUNK_LEN as u64) as usize];
        let mut chunk_index = 0;
        let hash = loop {
            let data = &mut buffer[..tree::get_chunk_len(file.size, chunk_index)];
            content.read_at(tree::get_chunk_offset(chunk_index), data);
            if let Some(hash) = builder.push_chunk(data, &mut nodes) {
                break hash;
            }
            chunk_index += 1;
        };
        let (directory, name) = file.name.rsplit_once('/').unwrap_or(("", &file.name));
        let info = FileInfo {
            hash,
            name: name.into(),
            directory: directory.into(),
            size: file.size,
            tags: Tags::default(),
        };
        let terms = terms::extract_file_terms(&info);
        Self { content, info, locator: hash.to_locator(), terms, nodes }
    }

    /// Appends the encoded chunk `index` to `output`.
    pub(crate) fn append_chunk(&self, index: u32, output: &mut Vec<u8>) {
        for node_index in tree::iter_proof_indexes(self.info.size, index) {
            output.extend_from_slice(&self.nodes[node_index as usize]);
        }
        let data_start = output.len();
        output.resize(data_start + tree::get_chunk_len(self.info.size, index), 0);
        self.content.read_at(tree::get_chunk_offset(index), &mut output[data_start..]);
    }
}
