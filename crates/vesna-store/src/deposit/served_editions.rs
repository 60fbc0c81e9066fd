//! Which of a deposit's editions a search for a stable link finds.
//!
//! A custodian releases editions while their publisher is offline, and only the publisher removes
//! the old ones. A busy holder of many answers with a sample, so only the newest edition of each link
//! has search terms. The others are still served by their hashes, as a catalog may list them.

use std::collections::{BTreeMap, HashMap};

use vesna_proto::{ContentHash, FileInfo};

use crate::{Announcement, CopyStore};

/// The name and the title tag of an edition, which are the same for each edition of a stable link.
type LinkKey = (String, String);

/// The description and the directory tag of each edition of a link, by serial and hash.
type Editions = BTreeMap<(u64, ContentHash), (FileInfo, u64)>;

#[derive(Default)]
pub(super) struct ServedEditions {
    positions: HashMap<ContentHash, (LinkKey, u64)>,
    links: HashMap<LinkKey, Editions>,
}

impl ServedEditions {
    /// Offers the copy of `hash` in `store` as `offer` describes it, or stops offering it.
    pub(super) fn set_offer(
        &mut self,
        store: &CopyStore,
        hash: &ContentHash,
        offer: Option<(&FileInfo, u64)>,
    ) {
        if let Some((link, serial)) = self.positions.remove(hash)
            && let Some(editions) = self.links.get_mut(&link)
        {
            editions.remove(&(serial, *hash));
            match editions.values().next_back() {
                Some((file, tag)) => store.set_offer(&file.hash, Some((file, *tag))),
                None => _ = self.links.remove(&link),
            }
        }
        let announcement = offer.and_then(|(file, _)| Announcement::from_file(file));
        let serial = announcement.filter(|it| !it.kind.is_statement()).map(|it| it.serial);
        let Some(((file, tag), serial)) = offer.zip(serial) else {
            return store.set_offer(hash, offer);
        };
        let link = (file.name.clone(), file.tags.title.clone());
        self.positions.insert(*hash, (link.clone(), serial));
        let editions = self.links.entry(link).or_default();
        editions.insert((serial, *hash), (file.clone(), tag));
        let mut newest_first = editions.values().rev();
        if newest_first.next().is_some_and(|(newest, _)| newest.hash == *hash) {
            store.set_offer(hash, offer);
            if let Some((file, tag)) = newest_first.next() {
                store.offer_without_terms(file, *tag);
            }
        } else {
            store.offer_without_terms(file, tag);
        }
    }
}
