//! What a restore makes of the friends in a backup, and of those in the state that it replaces.

use super::format::{FriendRecord, StoredFriends, insert_once};

impl StoredFriends {
    /// Adds the friends of `current`, a list of the same identity. A friend stays an entry only if no
    /// list denies it that role, since the user may have ended it after the backup.
    pub(crate) fn merge_friends(&mut self, current: &Self) {
        // A node that has lost its list denies nothing.
        if current.records.is_empty() {
            return;
        }
        let trust = &mut self.trust;
        for list in [&mut trust.entries, &mut trust.chosen] {
            list.retain(|fingerprint| current.trust.entries.contains(fingerprint));
        }
        for &fingerprint in &current.trust.duplicated {
            insert_once(&mut trust.duplicated, fingerprint);
        }
        for record in &current.records {
            let Some(fingerprint) = record.link.get_fingerprint() else { continue };
            let is_same = |own: &&mut FriendRecord| own.link.get_fingerprint() == Some(fingerprint);
            // The link's secret is another one if the friend was invited again.
            if let Some(own) = self.records.iter_mut().find(is_same) {
                *own = FriendRecord { name: std::mem::take(&mut own.name), ..record.clone() };
                continue;
            }
            let mut added = record.clone();
            for number in 2.. {
                if self.records.iter().all(|own| own.name != added.name) {
                    break;
                }
                added.name = format!("{} {number}", record.name);
            }
            self.records.push(added);
            for (own, other) in [
                (&mut trust.entries, &current.trust.entries),
                (&mut trust.chosen, &current.trust.chosen),
                (&mut trust.verified, &current.trust.verified),
            ] {
                own.extend(other.contains(&fingerprint).then_some(fingerprint));
            }
        }
    }

    /// Drops the open invites, and holds every friend until the user has confirmed them.
    pub(crate) fn prepare_restore(&mut self) {
        self.records.iter_mut().for_each(|record| record.link.expire_invite());
        self.records.retain(|record| record.link.has_secret());
        for record in &mut self.records {
            record.is_held = true;
            record.link.skip_used_serials();
        }
        // The vacancies of that time may have been filled since.
        if !self.records.is_empty() {
            self.trust.entry_vacancy_count = 0;
        }
    }
}
