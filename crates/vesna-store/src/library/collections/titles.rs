//! What a catalog needs to know about the user's collections, whose titles it uses as directories.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering;

use vesna_proto::ContentHash;

use super::offering::name_member;
use super::state::MemberState;
use crate::library::{Library, LibraryEntry};
use crate::{CollectionMember, Edition, EditionKind, Event, PublisherKey};

impl Library {
    /// Returns the titles of the user's collections, other than those that a share hides.
    pub(crate) fn list_own_titles(&self) -> BTreeSet<String> {
        let mut titles = BTreeSet::new();
        self.visit_own_titles(|title, _| _ = titles.insert(title.to_owned()));
        titles
    }

    /// Returns the titles of the user's collections that have a directory name which a share hides.
    pub(crate) fn list_hidden_titles(&self) -> BTreeSet<String> {
        let offerings = self.get_offerings();
        let hidden = offerings.iter().filter(|offering| offering.is_own()).filter(|own| {
            own.path().is_some_and(|root| self.has_hidden_title(own, root, &own.record.title))
        });
        hidden.map(|own| own.record.title.clone()).collect()
    }

    /// Returns whether `title` is the default one of a directory above `path` whose name is hidden.
    pub(crate) fn is_title_hidden(&self, path: &Path, title: &str) -> bool {
        path.ancestors().skip(1).any(|root| self.has_hidden_names(root, title))
    }

    /// Returns the keys that have signed for the user.
    pub(crate) fn list_own_keys(&self) -> Vec<PublisherKey> {
        let mut keys = Vec::from_iter(self.publishers().get_own_key());
        keys.extend(self.publishers().list_redirects().iter().map(|redirect| redirect.key));
        for own in self.get_offerings().iter().filter_map(|offering| offering.get_own()) {
            if !own.kind.is_statement() && !keys.contains(&own.key) {
                keys.push(own.key);
            }
        }
        keys
    }

    /// Returns the newest edition of each of the user's catalogs, the last signed one last.
    pub(crate) fn list_own_catalogs(&self) -> Vec<Edition> {
        let offerings = self.get_offerings();
        let catalogs = (offerings.iter()).filter(|offering| {
            offering.get_own().is_some_and(|own| own.kind == EditionKind::Catalog)
        });
        let mut editions = Vec::from_iter(catalogs.filter_map(|offering| offering.to_edition()));
        editions.sort_by_key(|edition| edition.announcement.serial);
        editions
    }

    /// Returns whether a correction has replaced `hash`, and a share has it under another name.
    pub(crate) fn has_pending_copy(&self, hash: &ContentHash) -> bool {
        self.is_content_replaced(hash)
            && !self.is_content_withdrawn(hash)
            && self.list_scanned_paths(hash).iter().any(|path| self.find_share(path).is_some())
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

    /// Returns the title and the directory of each of the user's collections.
    pub(crate) fn list_own_title_directories(&self) -> Vec<(String, std::path::PathBuf)> {
        let mut directories = Vec::new();
        self.visit_own_titles(|title, root| directories.push((title.to_owned(), root.to_owned())));
        directories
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
