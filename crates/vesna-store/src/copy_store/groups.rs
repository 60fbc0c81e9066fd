//! The groups of a store of copies: its directories, and its editions and shards.

use std::sync::atomic::Ordering;

use vesna_proto::{ContentHash, FileInfo, GroupId, GroupKind, GroupMatches, Matches, Term};

use super::{CopyDescription, CopyStore};

impl CopyStore {
    /// Returns the group of the offered copy of `hash`, and the description that it has that under.
    pub(crate) fn find_group(&self, hash: &ContentHash) -> Option<(GroupId, FileInfo)> {
        let copy = self.find_offered_description(hash)?;
        Some((self.compute_group(&copy)?, copy.file))
    }

    /// Returns the first `limit` copies with `terms` in the directory `group`, if it has `anchor`.
    pub(crate) fn find_in_group(
        &self,
        group: GroupId,
        anchor: &ContentHash,
        terms: &[Term],
        limit: usize,
    ) -> Option<GroupMatches> {
        let anchor = self.find_offered_description(anchor)?;
        if self.compute_group(&anchor) != Some(group) || anchor.file.directory.is_empty() {
            return None;
        }
        let index = self.index.read();
        let (mut copies, mut visited_count) = (index.find_by_terms(terms, 0), 0);
        let mut members = (copies.by_ref().take(GroupMatches::MAX_VISITED_COUNT))
            .inspect(|_| visited_count += 1)
            .filter(|copy| copy.has_directory_of(&anchor));
        let files = members.by_ref().take(limit).map(|copy| copy.to_file_info()).collect();
        let is_truncated = members.next().is_some() || copies.next().is_some();
        Some(GroupMatches { matches: Matches { files, is_truncated }, visited_count })
    }

    fn find_offered_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        let copy = self.get_description(hash).filter(|copy| copy.state.is_offered());
        copy.filter(|_| !self.is_suspended.load(Ordering::SeqCst))
    }

    fn compute_group(&self, copy: &CopyDescription) -> Option<GroupId> {
        let store = self.directory.path.as_os_str().as_encoded_bytes();
        match GroupKind::from_file(&copy.file)? {
            GroupKind::List => Some(GroupId::for_list(store, &copy.file.hash)),
            GroupKind::Directory if self.needs_directory_tags && copy.directory_tag == 0 => None,
            GroupKind::Directory => {
                let tag = copy.directory_tag.to_be_bytes();
                Some(GroupId::for_directory(
                    store,
                    &[&tag, copy.file.directory.as_bytes()].concat(),
                ))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vesna_proto::mirror::CopyState;

    use super::*;

    #[test]
    fn deposits_and_their_directories_of_one_name_are_separate_groups() {
        let compute_group = |path: &str, directory_tag| {
            let mut store = CopyStore::new(path.into(), &[0; 32]);
            store.needs_directory_tags = true;
            let file = FileInfo::new_unnamed(ContentHash([1; 32]), 1);
            let file = FileInfo { name: "1.mp3".into(), directory: "1991".into(), ..file };
            let copy = CopyDescription::new(file, CopyState::Offered);
            store.compute_group(&CopyDescription { directory_tag, ..copy })
        };
        let group = compute_group("first", 1).unwrap();
        assert_eq!(compute_group("first", 1), Some(group));
        assert_ne!(compute_group("first", 2), Some(group));
        assert_ne!(compute_group("second", 1), Some(group));
        assert_eq!(compute_group("first", 0), None);
    }
}
