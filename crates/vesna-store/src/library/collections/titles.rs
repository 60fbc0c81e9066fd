//! What a catalog needs to know about the user's collections, whose titles it uses as directories.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering;

use super::offering::name_member;
use super::state::MemberState;
use crate::library::{Library, LibraryEntry};
use crate::{CollectionMember, Event};

impl Library {
    /// Returns the titles of the user's collections, other than those that a share hides.
    pub(crate) fn list_own_titles(&self) -> BTreeSet<String> {
        let mut titles = BTreeSet::new();
        self.visit_own_titles(|title, _| _ = titles.insert(title.to_owned()));
        titles
    }

    /// Returns the title of each of the user's collections that may list `entry`, and its path there.
    pub(crate) fn list_member_paths(&self, entry: &LibraryEntry) -> Vec<(String, String)> {
        let mut paths = Vec::new();
        self.visit_own_titles(|title, root| {
            let member = name_member(root, &entry.path)
                .map(|path| CollectionMember::from_file(path, &entry.file))
                .filter(|member| self.check_member(root, member) == MemberState::Offered);
            paths.extend(member.map(|member| (title.to_owned(), member.path)));
        });
        paths
    }

    /// Returns a number that changes with the shares and the exclusions.
    pub(crate) fn get_rules_revision(&self) -> u64 {
        self.collections.rules_revision.load(Ordering::Acquire)
    }

    /// Makes the deposit read the lists again, since a catalog's hold may have changed.
    pub(crate) fn announce_catalog_change(&self) {
        self.collections.revision.fetch_add(1, Ordering::Release);
        self.events.push(Event::LibraryChanged);
    }

    fn visit_own_titles(&self, mut visit: impl FnMut(&str, &Path)) {
        for offering in self.get_offerings().iter().filter(|offering| offering.is_own()) {
            let title = &offering.record.title;
            if let Some(root) = offering.path()
                && !self.has_hidden_title(offering, root, title)
            {
                visit(title, root);
            }
        }
    }
}
