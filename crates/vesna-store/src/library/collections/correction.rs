//! Applies corrections, renames and deletions to the editions that wait at a custodian.
//!
//! An edition that names a missing file is never released. Without these successors, a stable link
//! would stay at its released edition until the last waiting episode is released. The originals are
//! kept, since only the custodian knows which of them it serves.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use super::offering::Offering;
use super::record::StoredEdition;
use crate::collection::Signer;
use crate::library::Library;
use crate::{Collection, CollectionMember, Edition, Error};

impl Library {
    /// Signs the kept editions of `previous` again with the versions of their files in `members`,
    /// from the first one that names a changed file on. None of the results equals `members`.
    pub(super) fn correct_editions(
        &self,
        previous: &Offering,
        title: &str,
        members: &[CollectionMember],
    ) -> Result<Vec<StoredEdition>, Error> {
        let current_files: HashSet<_> =
            members.iter().map(|member| (&member.path, member.hash)).collect();
        let is_current = |listed: &Collection| {
            listed.members.iter().all(|member| current_files.contains(&(&member.path, member.hash)))
        };
        // If the newest edition is current, the command that made it has corrected the others.
        if !self.collections.keeps_history.load(Ordering::Relaxed)
            || !previous.is_own()
            || previous.collection.as_ref().is_none_or(is_current)
        {
            return Ok(Vec::new());
        }
        let mut selections = Vec::new();
        let signed_editions = (previous.iter_collections().enumerate())
            .filter_map(|(index, listed)| Some((index, listed?)))
            .filter(|(_, listed)| listed.publisher_key.is_some() && listed.title == title);
        for (index, listed) in signed_editions.skip_while(|(_, listed)| is_current(listed)) {
            let selection = select_current_versions(&listed, members);
            selections.retain(|(_, earlier_selection)| *earlier_selection != selection);
            if selection.contains(&true) && selection.contains(&false) {
                selections.push((index, selection));
            }
        }
        let mut editions = Vec::<StoredEdition>::new();
        for (index, listed) in previous.iter_collections().enumerate() {
            let Some((_, selection)) = selections.iter().find(|it| it.0 == index) else { continue };
            let selected = members.iter().zip(selection).filter(|(_, is_selected)| **is_selected);
            let members = Vec::from_iter(selected.map(|(member, _)| member.clone()));
            let Signer { key, serial } = self.reserve_edition(title)?;
            let edition = Edition::sign_files(&key, serial, title, &members, listed.as_deref())?;
            let mut edition = StoredEdition::from(&edition);
            edition.content.share_segments(editions.last().map(|last| &last.content));
            editions.push(edition);
        }
        Ok(editions)
    }
}

/// Returns for each of `members` whether it has the content of a file of `listed`, or the path of one
/// whose content is gone.
fn select_current_versions(listed: &Collection, members: &[CollectionMember]) -> Vec<bool> {
    let current_hashes: HashSet<_> = members.iter().map(|member| member.hash).collect();
    let (mut kept_hashes, mut replaced_paths) = (HashSet::new(), HashSet::new());
    for member in &listed.members {
        if current_hashes.contains(&member.hash) {
            kept_hashes.insert(member.hash);
        } else {
            replaced_paths.insert(&member.path);
        }
    }
    (members.iter())
        .map(|member| kept_hashes.contains(&member.hash) || replaced_paths.contains(&member.path))
        .collect()
}
