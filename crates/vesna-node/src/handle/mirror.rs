//! The commands on the mirror. Its quota is a setting.

use vesna_proto::ContentHash;

use crate::command::Command;
use crate::{Handle, LibraryPage, MirrorStatus, Reply};

impl Handle {
    /// Returns the state of the mirror.
    pub fn get_mirror_status(&self) -> Reply<MirrorStatus> {
        self.call(Command::Library, |_, context| Ok(MirrorStatus::read(context)))
    }

    /// Deletes the mirror's copies of `hashes`, and returns how many it had.
    pub fn purge_copies(&self, hashes: Vec<ContentHash>) -> Reply<usize> {
        self.call(Command::Library, move |_, context| {
            Ok(hashes.iter().filter(|hash| context.protocol.purge_copy(hash)).count())
        })
    }

    /// Returns `page` with the number of copies that was last reported for each of its files.
    pub fn add_copy_counts(&self, mut page: LibraryPage) -> Reply<LibraryPage> {
        self.call(Command::Library, |_, context| {
            for entry in &mut page.files {
                entry.copy_count = context.protocol.get_copy_count(&entry.file.hash);
            }
            Ok(page)
        })
    }
}
