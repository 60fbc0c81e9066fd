//! Changes and reads which files of a collection are selected.

use vesna_proto::Time;

use super::collection::NewEdition;
use crate::entry::DownloadEntry;
use crate::{Choices, DownloadFailure, Downloads, Presence, Selection};

impl Downloads {
    /// Returns the valid selections of `entry`, and of the other requests that wait for its hash or
    /// its stable link. Those are opened later, and must not find their files declined.
    pub(super) fn collect_selections(
        &self,
        entry: &DownloadEntry,
        edition: &NewEdition,
    ) -> Result<Vec<Selection>, DownloadFailure> {
        let listing = &edition.listing;
        let get_output_path =
            |entry: &DownloadEntry| entry.get_request().map(|own| own.output_path.clone());
        let list_selections = |entry: &DownloadEntry| match entry.get_waiting_request() {
            _ if self.waiting_prefetches.contains_key(&entry.id) => Vec::new(),
            Some(request) if !request.selections.is_empty() => request.selections.clone(),
            _ => vec![Selection::Added],
        };
        let mut selections = list_selections(entry);
        // One command's unknown path must not fail the others. Each checks its own selection.
        let unknown_paths = selections.iter().map(|own| listing.find_unmatched_path(own));
        if let Some([path, ..]) = unknown_paths.collect::<Option<Vec<_>>>().as_deref() {
            return Err(DownloadFailure::UnknownMember { path: (*path).to_owned() });
        }
        let link_requests = self
            .iter_link_requests()
            .filter(|&(_, link)| Some(link) == edition.stable_link.as_deref());
        let link_entries = link_requests.filter_map(|(id, _)| self.entries.get(id));
        for other in self.entries.iter_by_hash(entry.hash).chain(link_entries) {
            if other.id != entry.id
                && other.is_active()
                && get_output_path(other) == get_output_path(entry)
            {
                selections.extend(list_selections(other));
            }
        }
        selections.retain(|selection| listing.find_unmatched_path(selection).is_none());
        Ok(selections)
    }

    /// Fetches or verifies the files of the collection `id` that `selection` has.
    pub(super) fn select_files(&mut self, now: Time, id: u64, selection: &Selection) {
        if selection.is_import() {
            return self.select_imported_files(now, id, selection);
        }
        if *selection == Selection::Added {
            let members = self.entries.iter_members(id).filter(|own| !own.is_record_only());
            let prefetched = members.filter(|member| self.is_prefetched(member));
            for hash in Vec::from_iter(prefetched.map(|member| member.hash)) {
                self.claim_prefetched(hash);
            }
        }
        self.select_indexes(now, id, self.list_selected_indexes(id, selection));
    }

    /// Fetches or verifies the files `indexes` of the collection `id`. None of them stays declined.
    pub(super) fn select_indexes(&mut self, now: Time, id: u64, indexes: Vec<usize>) {
        for index in indexes {
            self.update_collection(id, |collection| {
                collection.declined.remove(&index);
                collection.never_selected.remove(&index);
            });
            let Some(collection) = self.get_collection(id) else { return };
            let member_id = collection.get_member_id(index);
            if self.entries.get(member_id).is_none() {
                self.entries.insert(collection.create_member(id, index, None));
            }
            self.claim_member(member_id);
            self.resume_entry(now, member_id);
        }
    }

    pub(super) fn list_selected_indexes(&self, id: u64, selection: &Selection) -> Vec<usize> {
        let Some(collection) = self.get_collection(id) else { return Vec::new() };
        if selection.is_import() {
            return self.list_imported_indexes(id, selection);
        }
        if *selection != Selection::Added {
            return collection.listing.list_named_files(selection);
        }
        // The added files were selected when the edition was opened, unless a prefetch has done that.
        let members = self.entries.iter_members(id).filter(|member| {
            !member.is_record_only()
                && (!member.state.is_finished() || member.presence == Presence::Altered)
        });
        let indexes = members.filter_map(|member| Some(member.get_membership()?.index));
        let indexes = indexes.chain(collection.never_selected.iter().copied());
        indexes.filter(|index| !collection.declined.contains(index)).collect()
    }

    /// Returns the choices of the collection `id`.
    pub(super) fn get_choices(&self, id: u64) -> Choices {
        let Some(collection) = self.get_collection(id) else { return Choices::default() };
        let members = self.entries.iter_members(id).filter(|member| !member.is_record_only());
        let selected = members.filter_map(|member| {
            member.get_membership().map(|own| own.index).zip(member.to_pending())
        });
        Choices {
            selected: selected.collect(),
            declined: collection.declined.clone(),
            unlisted_declined: collection.unlisted_declined.clone(),
            never_selected: collection.never_selected.clone(),
            prefetched: collection.prefetched.clone(),
        }
    }
}
