//! Follows the downloads of one `get` through the node's events.

use std::collections::{HashMap, VecDeque};
use std::fmt::Display;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use ureq::http::Method;
use vesna_node::{
    Download, DownloadError, DownloadFailure, DownloadState, Event, Label, Link, Presence,
    Selection, StallReason,
};

use crate::api::types::{DownloadBatch, DownloadItem, DownloadList, FriendList};
use crate::api::{Client, ClientError, Lines};
use crate::cli::download::{
    describe_amount, describe_bytes, describe_rate, describe_signature, describe_state,
};
use crate::cli::output::{
    ProgressDisplay, confirm_action, format_count, is_interactive, print_notice,
};

/// The least time between two sums over the downloads, of which there may be thousands.
const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// The wait before a stable link that has no edition is looked up again.
const LOOKUP_RETRY_DELAY: Duration = Duration::from_secs(20);

/// How long a download may lack an entry before `get` gives up, as it does for lack of a holder.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(25);
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Watcher<'a> {
    client: &'a Client,
    events: Lines<Event>,
    /// The IDs that [`Self::wait_for_next`] has not returned, in the order of the items.
    pending_ids: VecDeque<u64>,
    /// The item of each of `pending_ids`.
    pending_items: std::slice::Iter<'a, DownloadItem>,
    downloads: HashMap<u64, Watched>,
    waits_for_holder: bool,
    reported_stalls: Vec<Discriminant<StallReason>>,
    progress: ProgressDisplay,
    resample_time: Instant,
    /// Since when the awaited download has had no entry.
    offline_time: Option<Instant>,
}

struct Watched {
    download: Download,
    is_removed: bool,
}

impl<'a> Watcher<'a> {
    /// Requests `batch`. Without `waits_for_holder`, a download that has no holder has ended.
    pub(super) fn start(
        client: &'a Client,
        batch: &'a DownloadBatch,
        waits_for_holder: bool,
    ) -> Result<Self> {
        let DownloadList { downloads } = request_batch(client, batch, waits_for_holder)?;
        // An earlier subscription would deliver states from before the request.
        let events = client.open_stream(Method::GET, "events", &())?;
        let to_entry = |download: Download| (download.id, Watched { download, is_removed: false });
        let mut watcher = Self {
            client,
            events,
            pending_ids: downloads.iter().map(|download| download.id).collect(),
            pending_items: batch.items.iter(),
            downloads: downloads.into_iter().map(to_entry).collect(),
            waits_for_holder,
            reported_stalls: Vec::new(),
            progress: ProgressDisplay::new()?,
            resample_time: Instant::now(),
            offline_time: None,
        };
        watcher.read_list()?;
        Ok(watcher)
    }

    /// Waits until the next download has ended, and returns it with its result.
    pub(super) fn wait_for_next(&mut self) -> Result<Option<(Download, Result<()>)>> {
        let Some((requested_id, item)) =
            self.pending_ids.pop_front().zip(self.pending_items.next())
        else {
            return Ok(None);
        };
        let mut id = requested_id;
        let mut may_resume =
            is_interactive() && matches!(item.members, None | Some(Selection::Added));
        loop {
            if let Some(download) = self.find_successor(id)? {
                let old = &self.downloads[&id].download;
                if download.hash != old.hash && !matches!(item.hash.parse(), Ok(Link::Stable(_))) {
                    let error = anyhow!(
                        "a newer edition has replaced this one before it was complete; see download {}",
                        download.id
                    );
                    return Ok(Some((old.clone(), Err(error))));
                }
                id = download.id;
                self.downloads.insert(id, Watched { download, is_removed: false });
                // The queued events of the successor are older than `download`.
                self.subscribe_again()?;
                continue;
            }
            if may_resume && is_directory_deleted(&self.downloads[&id].download) {
                may_resume = false;
                let question = "The collection's directory is gone. If you have renamed or moved it, \
                    answer no, and pass its new path to `--output`. Fetch its files again?";
                if self.suspend_progress(|| confirm_action(question))? {
                    let _: Download = self.client.post(&format!("downloads/{id}/resume"), &())?;
                    self.subscribe_again()?;
                }
                continue;
            }
            let watched = &self.downloads[&id];
            if let Some(mut result) = self.get_result(watched) {
                if let Some(selection @ Selection::Paths(_)) = &item.members
                    && watched.download.collection.is_some()
                {
                    if result.is_err() && self.is_selection_completed(watched, selection)? {
                        if is_resolving(&watched.download) {
                            self.read_event()?;
                            continue;
                        }
                        result = Ok(());
                    }
                    result = result.and_then(|()| self.check_selection(id, selection));
                }
                return Ok(Some((watched.download.clone(), result)));
            }
            let stall = watched.download.stall;
            if let Some(stall) = stall {
                self.report_stall(stall)?;
            }
            self.draw_progress(id);
            if stall == Some(StallReason::Offline) && !self.waits_for_holder {
                self.wait_for_entry(id)?;
            } else {
                self.offline_time = None;
                self.read_event()?;
            }
        }
    }

    /// Returns when the download `id` has an entry, or at [`OFFLINE_TIMEOUT`]. It polls, since no
    /// event may come until then.
    fn wait_for_entry(&mut self, id: u64) -> Result<()> {
        self.offline_time.get_or_insert_with(Instant::now);
        let is_offline = |download: Download| download.stall == Some(StallReason::Offline);
        while !self.has_offline_timeout() && self.read_download(id)?.is_some_and(is_offline) {
            std::thread::sleep(OFFLINE_POLL_INTERVAL);
        }
        self.subscribe_again()
    }

    fn has_offline_timeout(&self) -> bool {
        self.offline_time.is_some_and(|time| time.elapsed() >= OFFLINE_TIMEOUT)
    }

    /// Returns the edition that has taken over the unfinished files of the removed request `id`.
    fn find_successor(&self, id: u64) -> Result<Option<Download>> {
        let Watched { download: old, is_removed } = &self.downloads[&id];
        if !is_removed || old.state != DownloadState::Running {
            return Ok(None);
        }
        Ok(self.read_download(id)?.filter(|new| new.id != id))
    }

    /// Returns the listed download `id`, or the collection that has replaced it.
    fn read_download(&self, id: u64) -> Result<Option<Download>> {
        match self.client.get(&format!("downloads/{id}")) {
            Err(ClientError::Rejected(error)) if error.reason == "unknown_download" => Ok(None),
            result => Ok(Some(result?).filter(|own: &Download| !own.is_cleared)),
        }
    }

    /// Returns whether all members of `selection` are completed, and the collection has the state
    /// of another member or a name conflict.
    fn is_selection_completed(&self, watched: &Watched, selection: &Selection) -> Result<bool> {
        let parent = &watched.download;
        let DownloadList { downloads } = self.client.get("downloads")?;
        let members = downloads.iter().filter(|download| {
            download.member_of.is_some_and(|membership| membership.id == parent.id)
                && !download.is_retracted
        });
        let (selected, others): (Vec<_>, Vec<_>) =
            members.partition(|member| selection.names_file(&get_path(member), member.hash));
        let has_same_state =
            |member: &&Download| member.state == parent.state && member.failure == parent.failure;
        Ok(!watched.is_removed
            && !selected.is_empty()
            && selected.iter().all(|member| member.state == DownloadState::Completed)
            && (others.iter().any(has_same_state)
                || matches!(parent.failure.as_deref(), Some(DownloadFailure::NameConflict { .. }))))
    }

    /// Fails if the collection `id` has no completed file for one of the paths of `selection`, or has
    /// other content under one of their signed names.
    fn check_selection(&self, id: u64, selection: &Selection) -> Result<()> {
        let DownloadList { downloads } = self.client.get("downloads")?;
        let parent = downloads.iter().find(|download| download.id == id).cloned();
        let members = downloads.into_iter().filter(|download| {
            download.member_of.is_some_and(|membership| membership.id == id)
                && download.state == DownloadState::Completed
                && !download.is_retracted
        });
        let files = Vec::from_iter(members.map(|member| (get_path(&member), member.hash)));
        if let Some(Download { collection: Some(summary), path: Some(directory), .. }) = parent
            && let Some((path, _)) = files.iter().find(|(path, hash)| {
                selection.names_file(path, *hash) && summary.conflicting_paths.contains(path)
            })
        {
            let (subdirectory, name) = path.rsplit_once('/').unwrap_or(("", path));
            let path = directory.join(vesna_store::sanitize_path(subdirectory, name));
            return Err(
                DownloadFailure::NameConflict { path: path.to_string_lossy().into() }.into()
            );
        }
        selection.find_unmatched_path(files.iter().map(|(path, hash)| (path.as_str(), *hash))).map_or(Ok(()), |path| {
            Err(anyhow!("{path:?} was not saved: the newest opened edition does not list it, or its download was removed"))
        })
    }

    pub(super) fn print_notice(&self, text: impl Display) {
        self.suspend_progress(|| print_notice(text));
    }

    /// Runs `print` while the progress bar is erased.
    pub(super) fn suspend_progress<T>(&self, print: impl FnOnce() -> T) -> T {
        self.progress.suspend(print)
    }

    fn get_result(&self, Watched { download, is_removed }: &Watched) -> Option<Result<()>> {
        Some(Err(match (download.state, download.stall) {
            (DownloadState::Completed, _) if is_resolving(download) && !is_removed => return None,
            (DownloadState::Completed, _) => return Some(Ok(())),
            _ if *is_removed => anyhow!("the download was cancelled"),
            (DownloadState::Cancelled, _) => {
                anyhow!("the download was cancelled; `get` resumes it")
            }
            (DownloadState::Failed | DownloadState::Missing, _) => {
                anyhow!("{}", describe_state(download))
            }
            (DownloadState::Paused, _) => anyhow!("the download was paused; `get` resumes it"),
            (DownloadState::Running, Some(StallReason::NotFound)) if !self.waits_for_holder => {
                let counts = download.collection.as_ref();
                let cause = match counts
                    .map_or(0, |counts| counts.requested_file_count - counts.completed_file_count)
                {
                    0 => DownloadError::NotFound.to_string(),
                    count => format!("no reachable node shares {count} of the collection's files"),
                };
                let id = download.id;
                anyhow!(
                    "{cause}; the node keeps waiting: watch it with `get --wait`, or end it with \
                     `download cancel {id}`"
                )
            }
            (DownloadState::Running, Some(stall @ StallReason::Offline))
                if self.has_offline_timeout() =>
            {
                let id = download.id;
                anyhow!(
                    "{stall}; the node keeps waiting: watch it with `get --wait`, or end it with \
                     `download cancel {id}`"
                )
            }
            (DownloadState::Running, _) => return None,
        }))
    }

    fn read_event(&mut self) -> Result<()> {
        let (download, is_removed) = match self.events.next().transpose()? {
            Some(Event::DownloadRemoved(download)) => (download, true),
            Some(
                Event::DownloadChanged(download)
                | Event::DownloadStarted(download)
                | Event::DownloadProgress(download)
                | Event::DownloadCompleted(download)
                | Event::DownloadFailed(download),
            ) => (download, false),
            Some(_) => return Ok(()),
            None => return self.subscribe_again(),
        };
        self.update_download(download, is_removed);
        Ok(())
    }

    /// The node ends the stream of a client that falls behind, as a suspended one does.
    fn subscribe_again(&mut self) -> Result<()> {
        self.events = self.client.open_stream(Method::GET, "events", &())?;
        self.read_list()
    }

    /// Applies the changes that have preceded the subscription.
    fn read_list(&mut self) -> Result<()> {
        let downloads = match Vec::from_iter(self.downloads.keys())[..] {
            // The whole list may be long, and makes the node check every saved file.
            [&id] => Vec::from_iter(self.read_download(id)?),
            _ => self.client.get::<DownloadList>("downloads")?.downloads,
        };
        self.downloads.values_mut().for_each(|watched| watched.is_removed = true);
        downloads.into_iter().for_each(|download| self.update_download(download, false));
        Ok(())
    }

    fn update_download(&mut self, download: Download, is_removed: bool) {
        if let Some(watched) = self.downloads.get_mut(&download.id) {
            if let Some(collection) =
                download.collection.as_ref().filter(|summary| !summary.is_resolving)
                && (watched.download.collection.is_none() || is_resolving(&watched.download))
            {
                let files = format_count(collection.file_count as u64, "file");
                let signature = describe_signature(&download).unwrap_or_default();
                self.progress
                    .suspend(|| print_notice(format_args!("Collection of {files}, {signature}.")));
            }
            *watched = Watched { download, is_removed };
        }
    }

    /// Reports, once, a stall that may last, unless the bar shows it.
    fn report_stall(&mut self, stall: StallReason) -> Result<()> {
        use StallReason::{Broken, Connecting, Offline, Queued, Searching};
        if matches!(stall, Broken(_) | Connecting | Queued | Searching)
            || self.reported_stalls.contains(&discriminant(&stall))
        {
            return Ok(());
        }
        self.reported_stalls.push(discriminant(&stall));
        if stall == Offline && !self.waits_for_holder {
            let FriendList { friends } = self.client.get("friends")?;
            ensure!(
                !friends.is_empty(),
                "this node has no friends; the download waits for the first"
            );
        }
        if !self.progress.is_visible() {
            print_notice(format_args!("Waiting: {stall}."));
        }
        Ok(())
    }

    /// Shows the sum of all downloads, and the stall of `id` if no data arrives.
    fn draw_progress(&mut self, id: u64) {
        let is_single = self.downloads.len() == 1;
        if !self.progress.is_visible() || (!is_single && Instant::now() < self.resample_time) {
            return;
        }
        self.resample_time = Instant::now() + REDRAW_INTERVAL;
        let sum = |get_value: fn(&Download) -> u64| -> u64 {
            let values = self.downloads.values().map(|watched| get_value(&watched.download));
            values.fold(0, u64::saturating_add)
        };
        let verified_bytes = sum(|download| download.verified_bytes);
        let size = sum(|download| download.size.unwrap_or(0));
        let current = &self.downloads[&id].download;
        let amount = if is_single {
            describe_amount(current)
        } else {
            let completed_count =
                sum(|download| u64::from(download.state == DownloadState::Completed));
            let bytes = describe_bytes(verified_bytes, size);
            format!("{completed_count} of {}, {bytes}", self.downloads.len())
        };
        let state = match sum(|download| download.bytes_per_s) {
            0 => describe_state(current),
            rate => describe_rate(rate, Some(size.saturating_sub(verified_bytes) / rate)),
        };
        self.progress.update(verified_bytes, size, &format!("{amount}, {state}"));
    }
}

/// With `waits_for_holder`, repeats `batch` until each of its stable links has an edition.
fn request_batch(
    client: &Client,
    batch: &DownloadBatch,
    waits_for_holder: bool,
) -> Result<DownloadList> {
    let mut is_reported = false;
    loop {
        match client.post("downloads/batch", batch) {
            Err(ClientError::Rejected(error))
                if waits_for_holder
                    && matches!(&*error.reason, "edition_not_found" | "edition_offline") =>
            {
                if !std::mem::replace(&mut is_reported, true) {
                    print_notice(
                        "Waiting: no edition of the link is reachable. Keep `get` running.",
                    );
                }
                std::thread::sleep(LOOKUP_RETRY_DELAY);
            }
            result => return Ok(result?),
        }
    }
}

/// Returns the path that its collection lists for `member`.
fn get_path(member: &Download) -> String {
    let name = member.name.clone().unwrap_or_default();
    Label { name, directory: member.directory.clone(), size: None }.to_path()
}

/// Returns whether `download` is a collection that has no file left and no directory, on a disk that
/// is present. Only the user knows whether that was deleted or moved.
fn is_directory_deleted(download: &Download) -> bool {
    download.state == DownloadState::Missing
        && download.presence == Some(Presence::Gone)
        && download.collection.as_ref().is_some_and(|summary| !summary.is_emptied)
        && download.path.as_ref().is_some_and(|path| !path.exists())
}

fn is_resolving(download: &Download) -> bool {
    download.collection.as_ref().is_some_and(|collection| collection.is_resolving)
}
