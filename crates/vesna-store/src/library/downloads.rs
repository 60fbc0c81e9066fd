//! The library's records of completed downloads.

use std::io;
use std::path::Path;

use vesna_proto::ContentHash;

use super::catalog::State;
use super::entry::{Download, Entry, Stamp};
use super::log::Record;
use super::paths::resolve_path;
use super::policy::DOWNLOAD_OFFER_DURATION_S;
use super::{AlteredDownloads, Library, Offer};
use crate::directory::generate_bytes;
use crate::{Error, Event};

impl Library {
    /// Records the completed download at `path`, and offers it by hash for 20 to 60 minutes.
    ///
    /// `tree_path` is its tree, which is moved, or `None` if the file was copied or found there.
    pub(crate) fn add_download(
        &self,
        path: &Path,
        hash: ContentHash,
        tree_path: Option<&Path>,
    ) -> io::Result<()> {
        let path = path.canonicalize()?;
        let is_known = self.index.get_entry(path.as_os_str()).is_some_and(|entry| {
            entry.hash() == hash && !entry.is_withheld && entry.is_unchanged_on_disk()
        });
        // The destination was the held copy itself, whose offer must neither shrink nor restart.
        if is_known && tree_path.is_none() {
            return Ok(());
        }
        let stamp = Stamp::read(&path).ok_or(io::ErrorKind::NotFound)?;
        let (shortest_s, longest_s) = DOWNLOAD_OFFER_DURATION_S.into_inner();
        let extra_s = u64::from_le_bytes(generate_bytes()?) % (longest_s - shortest_s);
        let download =
            Download { offered_until_unix_s: self.get_unix_time() + shortest_s + extra_s };
        let entry = Entry::new(path.into_os_string().into(), hash, stamp);
        let entry = Entry { download: Some(download), ..entry };
        self.index.commit_download(entry.clone(), tree_path)?;
        if stamp.has_stored_tree() && !self.index.get_tree_path(&hash).exists() {
            self.suspend_entry(&entry, State::Unverified);
        }
        self.events.push(Event::LibraryChanged);
        Ok(())
    }

    /// Returns how the file at `path` is offered now, without reading the disk if it is canonical.
    pub fn get_offer(&self, path: &Path) -> Offer {
        let find_offer = |path: &Path| {
            Some(self.index.catalog.read().find_by_path(path.as_os_str())?.1.current_offer())
        };
        let offer = find_offer(path).or_else(|| find_offer(&path.canonicalize().ok()?));
        self.resolve_offer(offer.unwrap_or_default())
    }

    /// Returns the list to which scans add each download that no longer has its hash.
    pub fn altered_downloads(&self) -> &AlteredDownloads {
        &self.index.altered_downloads
    }

    /// Has the download at `path`, which seems to be gone, examined now and not at the next scan.
    pub fn report_missing_download(&self, path: &Path) {
        if let Some(entry) = self.index.get_entry(resolve_path(path).as_os_str()) {
            self.suspend_entry(&entry, State::Missing);
        }
    }

    /// Ends the offer of the download at `path` at once, and has every record of it purged.
    ///
    /// A file that still lies in a share keeps its entry, without which a scan would offer it.
    pub(crate) fn forget_download(&self, path: &Path) -> Result<(), Error> {
        let path = resolve_path(path);
        let exists = path.exists();
        if exists && self.get_policy().find_rule(&path).is_some() {
            self.index.update_entry(path.as_os_str(), |entry| {
                entry.download = entry.download.map(|_| Download::NOT_OFFERED);
            });
        } else {
            self.index.commit([Record::Remove(path.as_os_str().into())]);
        }
        self.close_files();
        self.schedule.restart_scan(|control| control.is_purge_requested = true);
        self.events.push(Event::LibraryChanged);
        self.update_rules(|_, rules| {
            rules.shares.retain(|share| exists || share.path != path);
            rules.withdrawals.retain(|withdrawal| exists || withdrawal.path != path);
        })
    }

    /// Makes the recorded downloads survive a power loss. No scan would find them again.
    pub(crate) fn flush(&self) -> io::Result<()> {
        self.index.flush()
    }
}
