//! What keeps a file private until its time: the friends' clocks, and the guards of other commands.

use std::time::Instant;

use vesna_deposit::ReleaseTime;
use vesna_proto::ContentHash;

use crate::Error;
use crate::error::PublicationError;
use crate::library::Library;
use crate::library::state::Publication;

/// By how much this computer's clock may be behind the friends' when a file gets a later time.
const MAX_CLOCK_LAG_S: u64 = 600;

/// One reading of the friends' clocks. No change of this computer's clock moves it.
#[derive(Clone, Copy)]
pub(in crate::library) struct NetworkTime {
    read_at: Instant,
    unix_s: u64,
}

impl Library {
    /// Records the median of the online friends' clocks, or that none is online.
    pub fn set_network_time(&self, unix_s: Option<u64>) {
        *self.network_time.lock() =
            unix_s.map(|unix_s| NetworkTime { read_at: Instant::now(), unix_s });
    }

    /// Returns the friends' time in Unix seconds. An embargo ends only when that has passed it too.
    pub fn get_network_time(&self) -> Option<u64> {
        let reading = *self.network_time.lock();
        reading.map(|time| time.unix_s.saturating_add(time.read_at.elapsed().as_secs()))
    }

    /// Fails unless the friends confirm the clock from which `release_unix_s` was computed. One that
    /// is behind makes "18:00" or "in 2h" too early, and nothing shows that after it is corrected.
    pub(super) fn check_clock(&self, release_unix_s: u64) -> Result<(), PublicationError> {
        let limit_unix_s = release_unix_s.min(self.get_unix_time() + MAX_CLOCK_LAG_S);
        match self.get_network_time() {
            None => Err(PublicationError::PublicationClockUnchecked),
            Some(unix_s) if unix_s >= limit_unix_s => Err(PublicationError::PublicationClockBehind),
            Some(_) => Ok(()),
        }
    }

    /// Returns the first time that `publish` has given the content `hash`.
    pub(crate) fn find_release_time(&self, hash: &ContentHash) -> Option<ReleaseTime> {
        let rules = self.get_rules();
        let timed = rules.publications.iter().filter(|own| own.hash == *hash && own.has_time);
        let own = timed.min_by_key(|own| own.unix_s)?;
        Some(ReleaseTime { unix_s: own.unix_s, is_due: own.is_due })
    }

    /// Fails if a publication that `is_selected` waits for its time.
    pub(in crate::library) fn check_publications(
        &self,
        is_selected: impl Fn(&Publication) -> bool,
    ) -> Result<(), Error> {
        let rules = self.get_rules();
        match rules.publications.iter().find(|own| !own.is_due && is_selected(own)) {
            Some(own) => Err(PublicationError::PublicationNotDue { path: own.path.clone() }.into()),
            None => Ok(()),
        }
    }

    /// Runs `end_deposit` unless a publication waits. None is committed meanwhile.
    pub fn run_unless_embargoed<T>(&self, end_deposit: impl FnOnce() -> T) -> Result<T, Error> {
        let _guard = self.custodian_lock.lock();
        self.check_publications(|own| !own.is_restored).map(|()| end_deposit())
    }
}
