//! Which friends are entries, which are verified, and which have run in two places.
//!
//! Only the user changes the entries: no claim, rate or outage does, and removing one promotes no
//! other friend. Otherwise an informer that is always online would become one within weeks.

use std::collections::VecDeque;

use vesna_link::Fingerprint;
use vesna_proto::LinkId;

use super::format::insert_once;
use super::{FriendState, Friends};
use crate::Error;
use crate::context::Context;
use crate::error::friends::FriendError;
use crate::friend_status::Friend;

/// The processes of one friend that are remembered. Two copies alternate, so a few suffice.
const MAX_INSTANCE_COUNT: usize = 4;

/// The random numbers that a friend's processes drew when they started, the newest last.
#[derive(Default)]
pub(super) struct InstanceHistory(VecDeque<u64>);

impl InstanceHistory {
    /// Returns whether `instance` has come back after another one, which no restart can cause.
    fn record_instance(&mut self, instance: u64) -> bool {
        if self.0.back() == Some(&instance) {
            return false;
        }
        let has_returned = self.0.contains(&instance);
        if self.0.len() == MAX_INSTANCE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(instance);
        has_returned
    }
}

impl Friends {
    pub(crate) fn add_entry(&mut self, context: &mut Context, name: &str) -> Result<Friend, Error> {
        let fingerprint = self.find_fingerprint(name)?;
        self.trust.set_entry(fingerprint, true);
        self.finish_entry_change(context, name)
    }

    pub(crate) fn remove_entry(
        &mut self,
        context: &mut Context,
        name: &str,
    ) -> Result<Friend, Error> {
        let fingerprint = self.find_fingerprint(name)?;
        if !self.trust.entries.contains(&fingerprint) {
            return Err(FriendError::NotAnEntry { name: name.to_owned() }.into());
        }
        self.trust.set_entry(fingerprint, false);
        self.finish_entry_change(context, name)
    }

    /// Marks the friend as verified if `safety_number` has the right digits, and applies `is_entry`.
    pub(crate) fn verify_friend(
        &mut self,
        context: &mut Context,
        name: &str,
        safety_number: &str,
        is_entry: Option<bool>,
    ) -> Result<Friend, Error> {
        let fingerprint = self.find_fingerprint(name)?;
        let expected = self.identity.get_fingerprint().format_safety_number(fingerprint);
        let [actual, expected] = [safety_number, &expected]
            .map(|text| text.matches(|c: char| c.is_ascii_digit()).collect::<String>());
        if actual.len() != expected.len() {
            return Err(FriendError::SafetyNumberLength { digit_count: expected.len() }.into());
        }
        if actual != expected {
            return Err(FriendError::SafetyNumberMismatch { name: name.to_owned() }.into());
        }
        insert_once(&mut self.trust.verified, fingerprint);
        self.trust.duplicated.retain(|duplicated| *duplicated != fingerprint);
        if let Some(is_entry) = is_entry {
            self.trust.set_entry(fingerprint, is_entry);
        }
        self.apply_entries(context);
        self.publish_change(context, name)
    }

    pub(super) fn apply_entries(&self, context: &mut Context) {
        let find_links = |&entry: &Fingerprint| {
            let is_entry = move |state: &&FriendState| {
                state.is_linked && state.get_proved_fingerprint() == Some(entry)
            };
            self.states.iter().filter(is_entry).map(FriendState::get_link)
        };
        let [links, fallback_links] = [false, true].map(|is_fallback| {
            let entries = self
                .trust
                .entries
                .iter()
                .filter(|entry| self.trust.is_fallback(entry) == is_fallback);
            entries.flat_map(find_links).collect::<Vec<LinkId>>()
        });
        context.links.set_trusted_links(if links.is_empty() { &fallback_links } else { &links });
        context.protocol.set_entries(context.time, &links, &fallback_links);
    }

    /// Records the process at the other end of `link`, if that is up.
    pub(super) fn check_instance(&mut self, context: &mut Context, link: LinkId) {
        if let Some(instance) = context.links.get_status(link).and_then(|status| status.instance)
            && let Some(state) = self.find_friend_mut(link)
            && state.instances.record_instance(instance)
            && let Some(fingerprint) = state.get_proved_fingerprint()
            && insert_once(&mut self.trust.duplicated, fingerprint)
        {
            tracing::warn!("a friend's identity runs in two places; see `vesna friend list`");
            self.trust.verified.retain(|verified| *verified != fingerprint);
            self.trust.chosen.retain(|chosen| *chosen != fingerprint);
            self.apply_entries(context);
            Self::save_now(context);
        }
    }

    fn finish_entry_change(&mut self, context: &mut Context, name: &str) -> Result<Friend, Error> {
        self.trust.entry_vacancy_count = 0;
        self.apply_entries(context);
        self.publish_change(context, name)
    }

    fn find_fingerprint(&self, name: &str) -> Result<Fingerprint, FriendError> {
        (self.find_state(name)?.get_proved_fingerprint())
            .ok_or_else(|| FriendError::FriendNeverConnected { name: name.to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_returns_after_another_is_a_duplicate() {
        let mut history = InstanceHistory::default();
        let restarts = [1, 1, 2, 3, 3, 4, 5, 6];
        assert!(restarts.into_iter().all(|instance| !history.record_instance(instance)));
        assert!(history.record_instance(5));
    }
}
