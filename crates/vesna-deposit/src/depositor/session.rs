//! A depositor's requests on one connection to a current or former custodian.
//!
//! In order of precedence, it presents its key, merges the manifests if they differ, withdraws and
//! hides, reads files back, and sends other changes and content.

use std::collections::BTreeSet;
use std::time::Duration;

use vesna_proto::deposit_channel::WINDOW;
use vesna_proto::{CHUNK_LEN, ContentHash, Time};

use super::ending::Verifier;
use super::replica::{Presence, Priority, Replica, Standing};
use super::upload::{Upload, Uploader};
use crate::manifest::{
    Cause, CopyStatus, Head, MAX_ROW_COUNT, Phase, RowKey, Settings, Tag, TaggedHead,
};
use crate::message::{
    Exchange, ListedRow, MAX_BATCH_FILE_COUNT, Part, Purpose, Refusal, Report, Request, Response,
    ToCustodian, Update, collect_page,
};
use crate::padding::Pacer;
use crate::{DepositorStorage, Schedule};

/// The wait after a failure. A custodian announces a new quota, but not a disk that has free space.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The pause between two steps of a [`Verifier`], which leaves the disk to others.
const VERIFICATION_PAUSE: Duration = Duration::from_millis(2);

/// How often a backlog asks whether the library is still being indexed.
const INDEXING_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a session uses of its depositor.
pub(super) struct Context<'a, S> {
    pub(super) now: Time,
    pub(super) storage: &'a mut S,
    pub(super) schedule: &'a mut Schedule,
    pub(super) pacer: &'a mut Pacer,
    /// A custodian that is no entry gets only withdrawals and hidings.
    pub(super) is_entry: bool,
    pub(super) is_metered: bool,
    /// The chunk to read back from this custodian.
    pub(super) read: Option<(ContentHash, u32)>,
    /// For a former custodian, the deposit of the current one.
    pub(super) current: Option<&'a Replica>,
    /// Whether no other deposit is open, or was closed after this one.
    pub(super) is_latest: bool,
}

/// The request in flight, with what its response confirms.
enum Pending {
    Hello,
    List,
    Update {
        tags: Vec<(RowKey, Tag)>,
        deleted_keys: Vec<RowKey>,
        hidden_count: usize,
        priority: Priority,
    },
    Start(Vec<Upload>),
    Commit,
    Read((ContentHash, u32)),
    End,
}

#[derive(Default)]
enum Stage {
    /// The next request is `Hello`.
    #[default]
    Greeting,
    /// The pages so far.
    Listing(Vec<ListedRow>),
    /// The replica knows the custodian's state.
    Synchronized,
    /// Waits for a notice or for the retry.
    Failed,
}

#[derive(Default)]
pub(super) struct Session {
    stage: Stage,
    /// Whether the deposit has changed since the last `Hello` was sent.
    pub(super) has_notice: bool,
    /// Whether the next report is the first after a merge, and so has to agree with it.
    has_just_merged: bool,
    /// That of the next `Hello` for an open deposit.
    pub(super) purpose: Purpose,
    pending: Option<Pending>,
    exchange: Exchange,
    /// The next part, or the request for one.
    continuation: Option<ToCustodian>,
    /// The newest report, unless the custodian has refused the key.
    pub(super) report: Option<Report>,
    pub(super) refusal: Option<Refusal>,
    /// The priority from which updates wait for the retry.
    refused_priority: Option<Priority>,
    are_uploads_refused: bool,
    retry_at: Option<Time>,
    /// When to poll again, for the verifier or the backlog.
    poll_at: Option<Time>,
    /// The unlisted copies whose tombstones the custodian has, and cannot match with them.
    deleted_keys: BTreeSet<RowKey>,
    /// The claimed copies that the custodian has yet to hide.
    visible_claims: Vec<ContentHash>,
    pub(super) uploader: Uploader,
    unacknowledged_padding_count: usize,
    verifier: Verifier,
}

impl Session {
    /// Prepares for the next connection.
    pub(super) fn reset(&mut self) {
        *self = Self { purpose: self.purpose, ..Self::default() };
    }

    pub(super) fn is_reading(&self) -> bool {
        matches!(self.pending, Some(Pending::Read(_)))
    }

    pub(super) fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Failed)
    }

    pub(super) fn count_pending_deletions(&self) -> usize {
        self.deleted_keys.len()
    }

    /// Returns whether the custodian has all that it can get.
    pub(super) fn is_complete(&self, replica: &Replica, schedule: Schedule) -> bool {
        let settings = Settings { schedule, phase: replica.header.phase };
        matches!(self.stage, Stage::Synchronized)
            && self.pending.is_none()
            && replica.header.confirmed_settings == Some(settings)
            && replica.unsent.is_empty()
            && self.uploader.is_drained(replica)
&& !self.uploader.has_failed_reads()
// A backlog waits for an absent disk.
&& !(self.uploader.has_unreadable_files && settings.phase == Phase::Backlog)
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.retry_at.into_iter().chain(self.poll_at).min()
    }

    pub(super) fn poll_message(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
    ) -> Option<ToCustodian> {
        if self.retry_at.take_if(|time| *time <= context.now).is_some() {
            self.has_notice = true;
        }
        self.poll_at.take_if(|time| *time <= context.now);
        if let Some(message) = self.continuation.take() {
            return Some(message);
        }
        self.uploader.prune_batch(replica);
        if self.pending.is_none()
            && let Some((request, pending)) = self.poll_request(replica, context)
        {
            self.pending = Some(pending);
            let part = self.exchange.send_value(&request);
            if !replica.is_closed() {
                context.pacer.record_sent(part.bytes.len());
            }
            return Some(ToCustodian::Request(part));
        }
        self.poll_data(replica, context)
    }

    pub(super) fn handle_continue(&mut self) {
        self.continuation = self.exchange.take_next_part().map(ToCustodian::Request);
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        now: Time,
        has_chunks: bool,
        refusal: Option<Refusal>,
    ) {
        let count = if has_chunks {
            &mut self.uploader.unacknowledged_count
        } else {
            &mut self.unacknowledged_padding_count
        };
        *count = count.saturating_sub(1);
        if let Some(refusal) = refusal {
            self.refuse_uploads(now, refusal);
        }
    }

    /// Handles a part of a response. If it answers a `Read`, returns that chunk and the response.
    pub(super) fn handle_response_part(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
        part: Part,
    ) -> Option<((ContentHash, u32), Response)> {
        self.pending.as_ref()?;
        let Some(result) = self.exchange.receive_part(part) else {
            self.continuation = Some(ToCustodian::Continue);
            return None;
        };
        let now = context.now;
        match (self.pending.take()?, result.unwrap_or_else(Response::Refused)) {
            (Pending::Read(read), response) => return Some((read, response)),
            (Pending::Hello, Response::Report(report, changes)) => {
                self.refusal = None;
                self.refused_priority = None;
                self.are_uploads_refused = false;
                self.uploader.clear_failures();
                let needs_merge = !self.has_just_merged && needs_merge(replica);
                self.handle_report(replica, context, report, changes);
                if needs_merge && matches!(self.stage, Stage::Synchronized) {
                    self.start_listing();
                }
            }
            (Pending::List, Response::Page(page)) => self.handle_page(replica, context, page),
            (
                Pending::Update { tags, deleted_keys, hidden_count, .. },
                Response::Report(report, changes),
            ) => {
                self.visible_claims.truncate(self.visible_claims.len() - hidden_count);
                tags.iter().for_each(|&(key, tag)| replica.confirm_row(key, tag));
                for key in deleted_keys {
                    self.deleted_keys.remove(&key);
                    replica.unlisted.remove(&key);
                }
                replica.header.generation += 1;
                self.handle_report(replica, context, report, changes);
                if matches!(self.stage, Stage::Synchronized) {
                    tags.iter().for_each(|&(key, _)| replica.record_release(key));
                }
            }
            (Pending::Start(batch), Response::Started(results)) if batch.len() == results.len() => {
                if let Some(refusal) = self.uploader.start_batch(batch, results) {
                    self.record_refusal(now, refusal);
                }
            }
            (Pending::Commit, Response::Report(report, changes)) => {
                self.handle_report(replica, context, report, changes);
            }
            (Pending::Update { .. } | Pending::End, Response::Conflict) => {
                self.stage = Stage::Greeting
            }
            (Pending::End, Response::Ended) => self.handle_deletion(replica, Refusal::NotAccepted),
            (
                _,
                Response::Refused(
                    refusal @ (Refusal::NotAccepted | Refusal::Declined | Refusal::NoMirror),
                ),
            ) => {
                self.handle_deletion(replica, refusal);
            }
            (Pending::Update { priority, .. }, Response::Refused(refusal)) => {
                self.refused_priority = Some(priority);
                self.record_refusal(now, refusal);
            }
            (Pending::Start(_) | Pending::Commit, Response::Refused(refusal)) => {
                self.refuse_uploads(now, refusal);
            }
            (_, Response::Refused(refusal)) => self.fail(now, refusal),
            _ => self.fail(now, Refusal::InvalidRequest),
        }
        None
    }

    fn poll_request(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
    ) -> Option<(Request, Pending)> {
        let is_closed = replica.is_closed();
        if let Stage::Listing(rows) = &self.stage {
            return Some((
                Request::List { after: rows.last().map(|it| it.row.key) },
                Pending::List,
            ));
        }
        if self.has_notice || matches!(self.stage, Stage::Greeting) {
            self.has_notice = false;
            self.retry_at = None;
            let purpose = std::mem::take(&mut self.purpose);
            let purpose = if is_closed { Purpose::Close } else { purpose };
            let key = replica.header.custodian.key;
            return Some((Request::Hello { key, purpose }, Pending::Hello));
        }
        let report = self.report.filter(|_| matches!(self.stage, Stage::Synchronized))?;
        let mut update = self.build_update(replica, context, Priority::Tombstone);
        if update.is_none() && !is_closed {
            update = self.build_update(replica, context, Priority::Hiding);
        }
        if update.is_some() {
            return update;
        }
        if let Some((hash, index)) = context.read {
            return Some((Request::Read { hash, index }, Pending::Read((hash, index))));
        }
        if is_closed {
            return self.poll_ending(replica, context, report);
        }
        if !context.is_entry {
            return None;
        }
        if let Some(keys) = self.uploader.take_commit() {
            return Some((Request::Commit(keys), Pending::Commit));
        }
        if let Some(request) = self.poll_change(replica, context) {
            return Some(request);
        }
        // A batch waits for the rows that would join it.
        let needs_rows = self.find_paced_priority(replica).is_some();
        if needs_rows || self.are_uploads_refused || report.obstacle.is_some() {
            return None;
        }
        if let Some(batch) = self.uploader.select_batch(replica) {
            let keys = batch.iter().map(|upload| upload.key).collect();
            return Some((Request::Start(keys), Pending::Start(batch)));
        }
        if self.is_backlog_sent(replica, context) {
            replica.release_entries(|slot| {
                slot.record.get_status().is_stored && slot.presence != Presence::Absent
            });
            return self.poll_change(replica, context);
        }
        None
    }

    /// Returns the priority of the visible rows to send before the next batch, if there are any.
    fn find_paced_priority(&self, replica: &Replica) -> Option<Priority> {
        let &(priority, ..) = replica.unsent.first()?;
        let is_batch_full = replica.uploads.len() >= MAX_BATCH_FILE_COUNT
            && !self.are_uploads_refused
            && !self.uploader.is_drained(replica);
        let is_deferred = priority == Priority::Addition && is_batch_full;
        (!is_deferred && !self.is_refused(priority)).then_some(priority)
    }

    fn poll_change(
        &mut self,
        replica: &Replica,
        context: &mut Context<impl DepositorStorage>,
    ) -> Option<(Request, Pending)> {
        let priority = self.find_paced_priority(replica)?;
        if !context.pacer.is_ready(context.now) {
            return None;
        }
        self.build_update(replica, context, priority)
    }

    fn is_backlog_sent(
        &mut self,
        replica: &Replica,
        context: &Context<impl DepositorStorage>,
    ) -> bool {
        if replica.header.phase != Phase::Backlog
            || !self.is_complete(replica, *context.schedule)
            || self.uploader.has_refused_files()
            || self.report.is_none_or(|report| report.used_bytes == 0)
        {
            return false;
        }
        let is_indexing = context.storage.is_indexing();
        if is_indexing {
            self.poll_at = Some(context.now + INDEXING_POLL_INTERVAL);
        }
        !is_indexing
    }

    fn poll_ending(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
        report: Report,
    ) -> Option<(Request, Pending)> {
        if self.refused_priority.is_some() || report.obstacle == Some(Refusal::DiskError) {
            return None;
        }
        if replica.entry_count == 0 && replica.claims.is_empty() {
            return Some((Request::End, Pending::End));
        }
        if self.verifier.is_finished(replica) && self.verifier.poll_deferred_files(context.current)
        {
            return None;
        }
        if self.verifier.is_finished(replica) {
            replica.header.standing = Standing::Retained;
        } else if self.poll_at.is_none() {
            self.verifier.run_step(replica, context.current, context.storage);
            self.poll_at = Some(context.now + VERIFICATION_PAUSE);
        }
        self.build_update(replica, context, Priority::Tombstone)
    }

    fn poll_data(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
    ) -> Option<ToCustodian> {
        if context.is_metered {
            replica.header.is_padding = false;
        }
        let in_flight_count =
            self.uploader.unacknowledged_count + self.unacknowledged_padding_count;
        if self.report.is_none()
            || replica.is_closed()
            || !context.is_entry
            || in_flight_count >= WINDOW
            || !(self.uploader.has_chunks() || replica.header.is_padding)
            || !context.pacer.try_send(context.now, CHUNK_LEN)
        {
            return None;
        }
        let chunks = self.uploader.read_chunks(replica, context.storage);
        if self.uploader.has_failed_reads() {
            self.retry_at.get_or_insert(context.now + RETRY_INTERVAL);
        }
        if chunks.is_empty() {
            self.unacknowledged_padding_count += 1;
            replica.header.is_padding &= context.pacer.advance_countdown(context.now);
        } else {
            context.pacer.restart_countdown();
            replica.header.is_padding = !context.is_metered;
        }
        Some(ToCustodian::Data(chunks))
    }

    fn is_refused(&self, priority: Priority) -> bool {
        self.refused_priority.is_some_and(|refused| refused <= priority)
    }

    /// Returns an update with the first unsent rows of `priority`, unless it would change nothing.
    fn build_update(
        &self,
        replica: &Replica,
        context: &Context<impl DepositorStorage>,
        priority: Priority,
    ) -> Option<(Request, Pending)> {
        let report = self.report.filter(|_| !self.is_refused(priority))?;
        let base = report.version;
        let slots = replica.iter_unsent(priority).map(|key| &replica.slots[&key]);
        let slots = slots.filter(|slot| {
            context.is_entry || slot.record.was_disclosed || slot.record.is_tombstone()
        });
        let rows = collect_page(slots.map(|slot| (slot.record.row.clone(), slot.tag)));
        let mut deleted_keys = Vec::new();
        let mut hidden_hashes = Vec::new();
        if priority == Priority::Tombstone {
            let keys = rows.iter().map(|(row, _)| row.key);
            let keys = keys.chain(self.deleted_keys.iter().copied().take(MAX_BATCH_FILE_COUNT));
            deleted_keys.extend(BTreeSet::from_iter(keys));
        }
        let is_deleted = |key: &&RowKey| replica.slots[key].record.is_tombstone();
        let hashes =
            deleted_keys.iter().filter(is_deleted).filter_map(|key| replica.unlisted.get(key));
        let deleted_hashes: Vec<_> = hashes.copied().collect();
        // They are sent apart from deletions, which may name the same copies.
        if priority == Priority::Tombstone && deleted_hashes.is_empty() {
            hidden_hashes.extend(self.visible_claims.iter().rev().take(MAX_BATCH_FILE_COUNT));
        }
        let hidden_count = hidden_hashes.len();
        let settings = Settings { schedule: *context.schedule, phase: replica.header.phase };
        let are_settings_current = base.head.is_some_and(|tagged| tagged.head.settings == settings);
        let ends_suspension =
            report.has_suspended_rows && priority == Priority::Hiding && rows.is_empty();
        let is_empty = rows.is_empty() && deleted_keys.is_empty() && hidden_count == 0;
        if is_empty && are_settings_current && !ends_suspension {
            return None;
        }
        let head = Head { generation: replica.header.generation + 1, settings };
        let head = TaggedHead { head, tag: replica.keys.compute_head_tag(&head) };
        let tags = rows.iter().map(|(row, tag)| (row.key, *tag)).collect();
        let update = Update { base, head, rows, deleted_hashes, hidden_hashes, ends_suspension };
        Some((
            Request::Update(update),
            Pending::Update { tags, deleted_keys, hidden_count, priority },
        ))
    }

    fn handle_report(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
        report: Report,
        changes: Vec<(RowKey, CopyStatus)>,
    ) {
        let version = report.version;
        if version.head.is_some_and(|it| replica.keys.compute_head_tag(&it.head) != it.tag) {
            return self.fail(context.now, Refusal::InvalidRequest);
        }
        self.report = Some(report);
        if context.is_latest && version.head.is_some_and(|it| is_reopened(replica, it.head)) {
            replica.header.phase = Phase::Scheduled;
            replica.header.standing = Standing::Accepted;
        }
        if replica.header.standing != Standing::Retained {
            replica.header.standing = Standing::Accepted;
        }
        if let Some(TaggedHead { head, .. }) = version.head
            && head.generation > replica.header.generation
        {
            merge_head(replica, context.schedule, head);
        }
        replica.header.confirmed_settings = version.head.map(|tagged| tagged.head.settings);
        // The statuses may belong to rows that the replica does not have, unless they explain the digest.
        let mut digest = replica.remote_digest;
        for (key, status) in &changes {
            if let Some(remote) = replica.slots.get(key).and_then(|slot| slot.record.remote) {
                digest.toggle_row(remote.tag, remote.status);
                digest.toggle_row(remote.tag, *status);
            }
        }
        let has_just_merged = std::mem::take(&mut self.has_just_merged);
        let unlisted_count = replica.unlisted.len() + replica.claims.len();
        if digest == version.digest && unlisted_count == version.unlisted_count {
            changes.into_iter().for_each(|(key, status)| replica.record_status(key, status));
            replica.header.is_list_lost &= report.obstacle == Some(Refusal::DiskError);

            self.stage = Stage::Synchronized;
        } else if has_just_merged {
            self.fail(context.now, Refusal::InvalidRequest);
        } else {
            self.start_listing();
        }
    }

    fn start_listing(&mut self) {
        self.stage = Stage::Listing(Vec::new());
        self.uploader.cancel_batch();
    }

    fn handle_page(
        &mut self,
        replica: &mut Replica,
        context: &mut Context<impl DepositorStorage>,
        page: Vec<ListedRow>,
    ) {
        let Stage::Listing(mut rows) = std::mem::take(&mut self.stage) else { return };
        let is_authentic = |listed: &ListedRow| match listed.tag {
            Some(tag) => tag == replica.keys.compute_row_tag(&listed.row),
            None => {
                listed.row.entry().is_some_and(|entry| entry.is_valid() && entry.members.len() <= 1)
            }
        };
        let keys = rows.last().into_iter().chain(&page).map(|listed| listed.row.key);
        if !page.iter().all(is_authentic)
            || !keys.is_sorted_by(|left, right| left < right)
            || rows.len() > MAX_ROW_COUNT
        {
            return self.fail(context.now, Refusal::InvalidRequest);
        }
        if !page.is_empty() {
            rows.extend(page);
            self.stage = Stage::Listing(rows);
            return;
        }
        let corrections = replica.list_unknown_corrections(&rows);
        replica.merge_rows(rows, context.is_entry);
        replica.repeat_corrections(context.storage, &corrections);
        replica.update_all_files(context.storage);
        let keys = replica.unlisted.keys().copied();
        self.deleted_keys = keys.filter(|key| replica.slots[key].record.is_tombstone()).collect();
        let visible_claims = replica.claims.values().filter(|claim| claim.is_visible);
        self.visible_claims = visible_claims.map(|claim| claim.file.hash).collect();
        self.has_just_merged = true;
    }

    /// The custodian announces its user's consent, so this needs no retry.
    fn handle_deletion(&mut self, replica: &mut Replica, refusal: Refusal) {
        replica.record_deletion();
        self.deleted_keys.clear();
        self.visible_claims.clear();
        self.uploader.cancel_batch();
        self.stage = Stage::Failed;
        self.report = None;
        self.refusal = Some(refusal);
    }

    fn refuse_uploads(&mut self, now: Time, refusal: Refusal) {
        self.are_uploads_refused = true;
        self.uploader.cancel_batch();
        self.record_refusal(now, refusal);
    }

    fn fail(&mut self, now: Time, refusal: Refusal) {
        self.stage = Stage::Failed;
        self.uploader.cancel_batch();
        self.record_refusal(now, refusal);
    }

    fn record_refusal(&mut self, now: Time, refusal: Refusal) {
        self.refusal = Some(refusal);
        self.retry_at.get_or_insert(now + RETRY_INTERVAL);
    }
}

/// Returns whether `replica` is from a backup that has the confirmed end of its deposit, and `head`
/// is from a later state that has chosen the same custodian again.
fn is_reopened(replica: &Replica, head: Head) -> bool {
    let header = &replica.header;
    replica.is_closed()
        && header.is_list_lost
        && (header.standing == Standing::Deleted
            || header.confirmed_settings.is_some_and(|it| it.phase == Phase::Closed))
        && head.generation > header.generation
        && head.settings.phase != Phase::Closed
}

/// Takes over what a later state of the depositor has set, unless this one has an unconfirmed change.
fn merge_head(replica: &mut Replica, schedule: &mut Schedule, head: Head) {
    let header = &mut replica.header;
    let confirmed_schedule = header.confirmed_settings.map_or(Schedule::WEEKLY, |it| it.schedule);
    if header.phase != Phase::Closed && *schedule == confirmed_schedule {
        *schedule = head.settings.schedule;
    }
    if header.phase == Phase::Backlog && head.settings.phase != Phase::Backlog {
        header.phase = Phase::Scheduled;
    }
    header.generation = head.generation;
}

/// Returns whether a merge is needed even though the digests agree.
///
/// The digest does not cover unlisted copies. And a file that was hashed before this connection
/// gets its entry back from the merge, so that it is hashed again.
fn needs_merge(replica: &Replica) -> bool {
    let mut records =
        replica.iter_unsent(Priority::Tombstone).map(|key| &replica.slots[&key].record);
    !replica.unlisted.is_empty()
        || !replica.claims.is_empty()
        || records.any(|record| record.row.has_cause(Cause::Ended) && record.get_status().is_stored)
}
