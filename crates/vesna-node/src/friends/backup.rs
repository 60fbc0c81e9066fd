//! What a restore makes of the friends in a backup, and of those in the state that it replaces.

use std::cmp::Ordering;

use super::format::{FriendRecord, StoredFriends, insert_once};

impl FriendRecord {
    /// Adds what `current`, the replaced state's record of the same friend, knows. If the two have
    /// invited each other again, only the later secret stays, since the earlier one may be stolen.
    fn merge(&mut self, mut current: Self) {
        let proxy = current.proxy.take().or(self.proxy.take());
        let name = std::mem::take(&mut self.name);
        if self.link.get_link() == current.link.get_link() {
            // Only one typed address stays, since a later command replaces only one.
            if current.typed_address.is_some() {
                self.link.addresses.retain(|it| Some(it) != self.typed_address.as_ref());
                self.typed_address = current.typed_address;
            }
            self.link.merge(current.link);
            self.online_share = current.online_share;
        } else if !self.is_later_than(&current) {
            *self = current;
        }
        (self.name, self.proxy) = (name, proxy);
    }

    fn is_later_than(&self, other: &Self) -> bool {
        match self.created_at_unix_s.cmp(&other.created_at_unix_s) {
            Ordering::Equal => self.link.is_used_after(&other.link),
            ordering => ordering.is_gt(),
        }
    }
}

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
        // Mutual invites leave two records of a friend until they are settled. Only the better one counts.
        let mut records = Vec::from_iter(&current.records);
        records.sort_by_key(|record| {
            let is_known =
                self.records.iter().any(|own| own.link.get_link() == record.link.get_link());
            (record.link.get_invite_expiry_time().is_some(), !is_known)
        });
        let mut merged_friends = Vec::new();
        for record in records {
            let Some(fingerprint) = record.link.get_fingerprint() else { continue };
            if !insert_once(&mut merged_friends, fingerprint) {
                continue;
            }
            let is_same_link = |own: &FriendRecord| own.link.get_link() == record.link.get_link();
            let is_same_friend =
                |own: &FriendRecord| own.link.get_fingerprint() == Some(fingerprint);
            let is_new_friend = !self.records.iter().any(is_same_friend);
            let own_index = (self.records.iter().position(is_same_link))
                .or_else(|| self.records.iter().position(is_same_friend));
            if let Some(index) = own_index {
                self.records[index].merge(record.clone());
            } else {
                let mut added = record.clone();
                for number in 2.. {
                    if self.records.iter().all(|own| own.name != added.name) {
                        break;
                    }
                    added.name = format!("{} {number}", record.name);
                }
                self.records.push(added);
            }
            for (own, other) in [
                (&mut trust.entries, &current.trust.entries),
                (&mut trust.chosen, &current.trust.chosen),
                (&mut trust.verified, &current.trust.verified),
            ] {
                own.extend((is_new_friend && other.contains(&fingerprint)).then_some(fingerprint));
            }
        }
    }

    /// Takes the network interfaces of `current`, which belong to this computer, and keeps
    /// `lan_discovery` to the networks that both lists allow.
    pub(crate) fn merge_networks(&mut self, current: &Self) {
        self.proved_interfaces.clone_from(&current.proved_interfaces);
        match (&mut self.discovery_networks, &current.discovery_networks) {
            (Some(own), Some(other)) => own.retain(|network| other.contains(network)),
            (own @ None, other) => own.clone_from(other),
            (Some(_), None) => {}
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
