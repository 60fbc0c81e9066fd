//! `publish`, and when its listeners get the file.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_deposit::FileKind;
use vesna_store::{Library, PublicationStatus, PublishOptions, PublishOutcome};

use crate::command::Command;
use crate::error::check_absolute_path;
use crate::{
    ContentHash, DepositState, DepositedFileState, Disclosure, Error, Handle, Reply, StableLink,
    get_unix_time,
};

/// A node that has just started gets 10 s to receive a friend's clock.
const CLOCK_POLL_COUNT: u32 = 100;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The result of [`Handle::publish_file`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum PublishResult {
    /// Nothing has changed, since the file has metadata that was not accepted for its programme.
    Unreviewed {
        /// The hash with which to repeat the command.
        hash: ContentHash,
        /// That metadata.
        disclosures: Vec<Disclosure>,
    },
    /// The publication is stored.
    Published(PublishReport),
}

/// When and from whom listeners get a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishReport {
    /// The file.
    #[serde(flatten)]
    pub publication: PublicationStatus,
    /// The link of its programme.
    pub stable_link: StableLink,
    /// When that link lists the file, in seconds since the Unix epoch, provided that a custodian
    /// gets it in time. It is absent if the edition waits for the end of a deposit's first transfer.
    pub available_unix_s: Option<u64>,
    /// The state of the deposit, if a custodian releases the file.
    pub deposit_state: Option<DepositState>,
}

impl Handle {
    /// Accepts the file at the absolute `path`, and lists it in the next edition of its programme.
    pub fn publish_file(&self, path: PathBuf, options: PublishOptions) -> Reply<PublishResult> {
        self.run_procedure(move |handle| {
            check_absolute_path(&path, "file")?;
            if options.release_unix_s > Some(get_unix_time()) && !options.has_full_date {
                handle.wait_for_network_time()?;
            }
            let outcome = handle.get_library_for_edition()?.publish_file(&path, options)?;
            Ok(match outcome {
                PublishOutcome::Unreviewed { hash, disclosures } => {
                    PublishResult::Unreviewed { hash, disclosures }
                }
                PublishOutcome::Stored(publication, stable_link) => {
                    PublishResult::Published(handle.build_report(publication, stable_link)?)
                }
            })
        })
    }

    /// Returns the publications that wait, the earliest first.
    pub fn list_publications(&self) -> Reply<Vec<PublicationStatus>> {
        self.query_library(|library| Ok(library.list_publications()))
    }

    /// Returns the library, and tells it which files only the custodian has and goes on offering.
    pub(super) fn get_library_for_edition(&self) -> Result<Arc<Library>, Error> {
        let library = self.get_library().wait()?;
        let mut hashes = HashSet::new();
        if library.has_custodian() {
            for listed in self.list_deposited_files(0, usize::MAX).wait()?.files {
                let is_shown = matches!(
                    listed.state,
                    DepositedFileState::Waiting | DepositedFileState::Released
                );
                if is_shown && (listed.is_missing || listed.is_pinned) {
                    hashes.insert(listed.file.hash);
                }
            }
        }
        library.set_custodian_only_hashes(hashes);
        Ok(library)
    }

    /// Gives the library the friends' present time. The loop's periodic reading may be out of date.
    fn wait_for_network_time(&self) -> Result<(), Error> {
        for _ in 0..CLOCK_POLL_COUNT {
            let reply = self.call(Command::Library, |_, context| {
                let unix_s = context.protocol.get_network_time(context.time);
                context.protocol.storage().library().set_network_time(unix_s);
                Ok(unix_s)
            });
            if reply.wait()?.is_some() {
                break;
            }
            std::thread::sleep(CLOCK_POLL_INTERVAL);
        }
        Ok(())
    }

    /// A custodian releases an edition only after each of its files. Those without a time take their
    /// turns in its schedule, so the result is the last of those turns.
    fn build_report(
        &self,
        publication: PublicationStatus,
        stable_link: StableLink,
    ) -> Result<PublishReport, Error> {
        let unix_s = publication.release_unix_s.unwrap_or_else(get_unix_time);
        let mut report = PublishReport {
            publication,
            stable_link,
            available_unix_s: Some(unix_s),
            deposit_state: None,
        };
        let Some(deposit) = self.get_deposit_status().wait()?.own else { return Ok(report) };
        let own = report.publication.clone();
        let reply = self.query_library(move |library| {
            let mut publications = library.list_publications();
            let members = library.list_programme_hashes(&own.path, &own.title);
            publications.push(own);
            let times = publications.iter().filter_map(|own| Some((own.hash, own.release_unix_s?)));
            Ok((times.collect::<HashMap<_, _>>(), members.into_iter().collect::<HashSet<_>>()))
        });
        let (times, members) = reply.wait()?;

        // The deposit may not have read the new file yet.
        let mut queue = members.clone();
        for listed in self.list_deposited_files(0, usize::MAX).wait()?.files {
            match listed.state {
                _ if FileKind::from_name(&listed.file.name) != FileKind::Recording => false,
                DepositedFileState::Queued | DepositedFileState::Waiting => {
                    queue.insert(listed.file.hash)
                }
                _ => queue.remove(&listed.file.hash),
            };
        }
        queue.retain(|hash| !times.contains_key(hash));
        let member_times = members.iter().filter_map(|hash| times.get(hash).copied());
        let unix_s = member_times.fold(unix_s, u64::max);
        report.deposit_state = Some(deposit.progress.state);
        report.available_unix_s = if queue.is_disjoint(&members) {
            Some(unix_s)
        } else {
            let release_count = queue.len().div_ceil(deposit.schedule.max_file_count.into());
            let last_unix_s = (0..release_count)
                .fold(get_unix_time(), |time, _| deposit.schedule.get_next_time(time));
            (!deposit.progress.has_backlog).then_some(unix_s.max(last_unix_s))
        };
        Ok(report)
    }
}
