//! Deposits as text.

use vesna_node::{
    DepositRefusal, DepositState, DepositStatus, DepositedFile, DepositedFileState, FileTotals,
    OwnDeposit, ReleaseSchedule, StoredDeposit,
};

use crate::cli::output::{format_count, format_size};

type Row = (&'static str, String);

pub(super) fn describe_status(status: &DepositStatus) -> Vec<Row> {
    let mut rows = match &status.own {
        Some(own) => describe_own_deposit(own),
        None => vec![("Custodian", "none, so this node serves its library itself".to_owned())],
    };
    if status.own.is_none() && !status.candidates.is_empty() {
        rows.push(("Can be asked", status.candidates.join(", ") + "; see `vesna deposit request`"));
    }
    rows.extend(status.former_custodians.iter().map(|name| {
        ("Former", format!("{name} deletes your earlier deposit when you are both online, and may offer it until then, even what you withdraw"))
    }));
    rows.extend(status.former_custodians_with_unknown_files.iter().map(|name| {
        let advice = "see `vesna deposit files`, `recover` and `withdraw`";
        ("Former", format!("{name} keeps files that your library lacks; {advice}"))
    }));
    rows.extend((0..status.removed_former_custodian_count).map(|_| {
        let note = "a removed friend keeps your earlier deposit until you are friends again";
        ("Former", note.to_owned())
    }));
    rows.extend(status.requests.iter().map(|name| {
        (
            "Request",
            format!("{name} asks you to store a deposit; see `vesna deposit accept` and `decline`"),
        )
    }));
    rows.extend(status.declined.iter().map(|name| {
        ("Declined", format!("{name} still wants a deposit; `vesna deposit accept` starts it"))
    }));
    rows.extend(status.outdated_friends.iter().map(|name| {
        (
            "Outdated",
            format!("{name} must upgrade Vesna; until then, no change or withdrawal crosses"),
        )
    }));
    rows.extend(status.stored.iter().flat_map(describe_stored_deposit));
    rows
}

fn describe_stored_deposit(StoredDeposit { friend, summary }: &StoredDeposit) -> Vec<Row> {
    let id = summary.id;
    let files = format_count(summary.file_count as u64, "file");
    let (used, quota) = (format_size(summary.used_bytes), format_size(summary.quota_bytes));
    let owner = friend.as_ref().map(|name| format!(", for {name}")).unwrap_or_default();
    let mut rows = vec![("Stored", format!("{id}  {files} in {used} of {quota}{owner}"))];
    if !summary.is_available {
        let note = "its disk is absent, or the data directory cannot be written; if that disk is \
            lost, `vesna deposit accept` starts an empty one";
        rows.push(("Off", format!("{id}  {note}")));
    }
    if summary.is_paused {
        let note = "releases nothing more until its publisher has upgraded and connected; \
            see `vesna deposit resume`";
        rows.push(("Paused", format!("{id}  {note}")));
    }
    rows
}

/// Describes the custodian's `state`.
pub(in crate::cli) fn describe_state(state: DepositState) -> &'static str {
    match state {
        DepositState::NotEntry => {
            "is no longer a confirmed entry, and gets no new files; choose a custodian again"
        }
        DepositState::Offline => "is offline",
        DepositState::Outdated => "must upgrade Vesna, and gets no file or withdrawal until then",
        DepositState::Unanswered => "has not answered yet",
        DepositState::Sending => "is receiving your library",
        DepositState::Complete => "has your whole library",
        DepositState::Deleted => {
            "has deleted or lost the deposit, so nobody serves your library; `vesna deposit request` asks again"
        }
        DepositState::Refused(refusal) => match refusal {
            DepositRefusal::NoMirror => "runs no mirror, so nobody serves your library",
            DepositRefusal::NotAccepted => {
                "has not accepted the deposit, so nobody serves your library"
            }
            DepositRefusal::Declined => {
                "has declined, so nobody serves your library; `vesna deposit request` asks again"
            }
            DepositRefusal::QuotaExceeded => "has no quota left for the queued files; ask for more",
            DepositRefusal::DiskFull => "has a full disk",
            DepositRefusal::DiskError => "has an absent or failing disk",
            DepositRefusal::InvalidRequest => "refuses this node's requests",
        },
    }
}

pub(super) fn describe_file(deposited: &DepositedFile) -> String {
    let DepositedFile { file, state, is_missing, is_pinned } = deposited;
    let state = match state {
        DepositedFileState::Withdrawn => "withdrawn",
        DepositedFileState::Queued if *is_missing => "lost",
        DepositedFileState::Queued => "queued",
        DepositedFileState::Waiting => "waiting",
        DepositedFileState::Withheld => "withheld",
        DepositedFileState::Released => "released",
    };
    let note = match (is_missing, is_pinned) {
        (true, true) => "  (missing from your library, pinned)",
        (true, false) => "  (missing from your library)",
        (false, true) => "  (pinned)",
        (false, false) => "",
    };
    let separator = if file.directory.is_empty() { "" } else { "/" };
    let path = format!("{}{separator}{}", file.directory, file.name);
    format!("{}  {state:9}  {:>9}  {path}{note}", file.hash, format_size(file.size))
}

fn describe_own_deposit(own: &OwnDeposit) -> Vec<Row> {
    let OwnDeposit { custodian, schedule, progress, catalog_blocking_hashes, .. } = own;
    let name = custodian.as_deref().unwrap_or("a removed friend");
    let release = if progress.has_backlog {
        "released together once all are sent".to_owned()
    } else {
        describe_schedule(*schedule)
    };
    let sent = format_size(progress.sent_bytes);
    let mut rows = vec![
        ("Custodian", format!("{name} {}", describe_state(progress.state))),
        ("Released", describe_totals(progress.released)),
        ("Waiting", format!("{}; {release}", describe_totals(progress.waiting))),
        ("Queued", format!("{}; {sent} sent", describe_totals(progress.queued))),
    ];
    if progress.timed_count > 0 {
        let files = format_count(progress.timed_count as u64, "file");
        rows.push((
            "Timed",
            format!("{files}, released only at the times in `vesna publish --list`"),
        ));
    }
    rows.extend(own.waiting_editions.iter().filter_map(|edition| {
        let time = jiff::Timestamp::from_second(edition.release_unix_s.try_into().ok()?).ok()?;
        let (title, time) = (&edition.title, time.strftime("%Y-%m-%d %H:%M UTC"));
        let note = if edition.is_first {
            format!("\"{title}\" opens nothing until {time}, or until `vesna deposit release`")
        } else {
            format!("\"{title}\" gets its next edition on {time}")
        };
        Some(("Link", note))
    }));
    if let Some((used_bytes, quota_bytes)) = progress.used_bytes.zip(progress.quota_bytes) {
        rows.push((
            "Quota",
            format!("{} of {}", format_size(used_bytes), format_size(quota_bytes)),
        ));
    }
    if progress.is_padding {
        let note = "hides the end of the transfer for some hours; leave the node running";
        rows.push(("Padding", note.to_owned()));
    }
    if progress.withdrawal_count > 0 {
        let files = format_count(progress.withdrawal_count as u64, "file");
        let which = "which the custodian has not deleted yet, or a former one still offers";
        rows.push(("Withdrawn", format!("{files}, {which}")));
    }
    if progress.pending_change_count > 0 {
        let files = format_count(progress.pending_change_count as u64, "file");
        let note =
            "which the custodian has not withheld, renamed or released yet; leave the node running";
        rows.push(("Pending", format!("{files}, {note}")));
    }
    if progress.is_list_lost {
        rows.push((
            "List",
            "lost; the custodian restores it when it is online and has its disk".to_owned(),
        ));
    }
    if progress.missing.file_count > 0 {
        let advice = "not in your library; see `vesna deposit files`, `pin` and `withdraw`";
        rows.push(("Missing", format!("{}; {advice}", describe_totals(progress.missing))));
    }
    if progress.lost.file_count > 0 {
        let note = "the custodian has no intact copy either; see `vesna deposit files`";
        rows.push(("Lost", format!("{}; {note}", describe_totals(progress.lost))));
    }
    if progress.withheld.file_count > 0 {
        let advice = "kept and not served; see `vesna deposit files` and `recover`";
        rows.push(("Withheld", format!("{}; {advice}", describe_totals(progress.withheld))));
    }
    if progress.withdrawn.file_count > 0 {
        let advice =
            "withdrawn earlier, and in your library again; `vesna share add FILE` publishes one";
        rows.push(("Refused", format!("{}; {advice}", describe_totals(progress.withdrawn))));
    }
    // One command per hash: `catalog remove` refuses all hashes if one is already removed.
    rows.extend(catalog_blocking_hashes.iter().map(|hash| {
        let note = "withheld, because an edition lists a file that is missing or withdrawn";
        ("Catalog", format!("{note}; run `vesna catalog remove {hash}`, unless you already have"))
    }));
    rows
}

fn describe_schedule(
    ReleaseSchedule { daily_minute_utc, max_file_count }: ReleaseSchedule,
) -> String {
    let (day, minute) = daily_minute_utc.map_or(("Monday", 0), |minute| ("day", minute));
    format!(
        "up to {max_file_count} released every {day} at {:02}:{:02} UTC",
        minute / 60,
        minute % 60
    )
}

fn describe_totals(FileTotals { file_count, size }: FileTotals) -> String {
    format!("{}, {}", format_count(file_count, "file"), format_size(size))
}
