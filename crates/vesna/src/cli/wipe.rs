//! `wipe`.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use vesna_migrate::SealedInventory;
use vesna_store::{DownloadInventory, InventoryFile};

use super::lifecycle::{STOP_TIMEOUT, wait_until_released};
use super::output::{can_prompt, confirm_action, format_count, print_notice};
use super::passphrase::PassphraseSource;
use crate::api::{Client, Endpoint};
use crate::process::{NodeSignal, signal_node};
use crate::wipe::{self, DownloadRecords, EXIT_TIMEOUT, RemainingFile, WipeReport};

#[derive(Args)]
pub(super) struct WipeArguments {
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Also delete the completed downloads, also in shares; a stopped node's list of them needs its passphrase
    #[arg(long)]
    downloads: bool,
    /// With --downloads, also delete those that may be your own files, without asking
    #[arg(long, requires = "downloads")]
    unproven: bool,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

pub(super) fn wipe_node(data_directory: &Path, arguments: WipeArguments) -> Result<()> {
    if !arguments.yes {
        ensure!(can_prompt(), "wipe cannot be undone; confirm it in a terminal, or give --yes");
        let path = data_directory.display();
        let question = format!("Destroy the identity and the friend list in {path} for good?");
        ensure!(confirm_action(&question)?, "nothing was wiped");
    }
    let records = DownloadRecords::read(data_directory);
    // Only a wipe that may delete the downloads reads the database before it destroys the keys.
    let stored_files =
        (arguments.downloads || !arguments.yes).then(|| SealedInventory::read(data_directory));
    let open_stored_files = |passphrase: Option<&str>| {
        stored_files.as_ref().map_or(Ok(Default::default()), |files| files.open(passphrase))
    };
    let _ = defer_interruption();
    // The rest of the wipe tries again, and reports any other failure.
    if let Err(error @ vesna_store::Error::NotInitialized { .. }) =
        vesna_store::destroy_keys(data_directory)
    {
        return Err(error.into());
    }
    let file_list = request_shutdown(data_directory);
    let wipe_result =
        end_process(data_directory).and_then(|()| wipe::delete_directory(data_directory));
    // A running node's list is newer than the stored one, and needs no passphrase.
    let files =
        file_list.try_recv().ok().map(|list| (list, None)).or_else(|| open_stored_files(None).ok());
    let may_have_files =
        files.as_ref().is_none_or(|(list, damage)| !list.is_empty() || damage.is_some());
    let question = "The keys are destroyed. Delete the completed downloads too?";
    if !(arguments.downloads || (may_have_files && !arguments.yes && confirm_action(question)?)) {
        let remaining_files = wipe_result?;
        print_notice("Wiped. Shared files and completed downloads are still on disk.");
        return print_remainder(&WipeReport { remaining_files, ..records.clean_up_directory() });
    }
    let files = files.map_or_else(|| arguments.passphrase.unlock(open_stored_files), Ok);
    let no_files = DownloadInventory::default();
    let inventory = files.as_ref().map_or(&no_files, |(list, _)| list);
    let mut report = records.delete_files(inventory, |files| {
        arguments.unproven || (!arguments.yes && confirm_unproven_files(files))
    });
    let wipe_result = wipe_result.map(|files| report.remaining_files.extend(files));
    wipe::remove_empty_directories(data_directory);
    let remainder_result = print_remainder(&report);
    let downloads = format_count(report.deleted_count, "download");
    if wipe_result.is_ok() && remainder_result.is_err() {
        print_notice(format_args!(
            "Done: destroyed the identity, the friends and the keys, and deleted {downloads}."
        ));
    }
    if let (_, Some(damage)) =
        wipe_result.and(files.context("wiped, but no download is deleted"))?
    {
        bail!("wiped, but downloads may remain: {damage}");
    }
    remainder_result?;
    print_notice(format_args!("Wiped, and deleted {downloads}. Your own files are still on disk."));
    Ok(())
}

/// Names `files`, and asks whether to delete them.
fn confirm_unproven_files(files: &[InventoryFile]) -> bool {
    for file in files {
        print_notice(format_args!("May be your own file: {}", file.path.display()));
    }
    let count = format_count(files.len() as u64, "file");
    confirm_action(&format!("Nothing proves that Vesna has saved them. Delete the {count} too?"))
        .unwrap_or(false)
}

/// Makes the process outlast its terminal and one Ctrl-C. Once the keys are destroyed, it has the
/// only list of the downloads, so a second wipe could not delete them.
fn defer_interruption() -> std::io::Result<()> {
    let runtime = crate::daemon::build_runtime()?;
    let mut interrupts = runtime.block_on(async {
        cfg_select! {
            unix => {
                use tokio::signal::unix::{SignalKind, signal};
                signal(SignalKind::hangup()).and_then(|_| signal(SignalKind::interrupt()))
            }
            _ => tokio::signal::windows::ctrl_c(),
        }
    })?;
    let handle_interrupts = move || {
        runtime.block_on(interrupts.recv());
        print_notice(
            "The wipe goes on, since it cannot be repeated. Press Ctrl-C again to leave the rest on disk.",
        );
        runtime.block_on(interrupts.recv());
        std::process::exit(1)
    };
    thread::Builder::new().spawn(handle_interrupts).map(drop)
}

/// Names what is left, and fails unless every download is known to be deleted.
fn print_remainder(report: &WipeReport) -> Result<()> {
    for RemainingFile { path, reason } in &report.remaining_files {
        let cause = match reason.as_str() {
            "download_changed" => "it has changed since it was downloaded".to_owned(),
            "download_origin_unknown" => "it may be your own file".to_owned(),
            "download_disk_absent" => "its disk or directory is absent".to_owned(),
            "hidden_by_mount" => "unmount its disk, which may hide files".to_owned(),
            "linked_settings" => "it has the settings".to_owned(),
            reason => reason.replace('_', " "),
        };
        print_notice(format_args!("Not deleted: {path} ({cause})"));
    }
    for path in &report.own_files {
        print_notice(format_args!("Kept: {path} (you had it before you requested it)"));
    }
    if report.missing_count > 0 {
        let downloads = format_count(report.missing_count, "download");
        print_notice(format_args!(
            "Not found: {downloads} that you moved or deleted. Check the trash and other directories."
        ));
    }
    if report.has_unrecorded_downloads {
        print_notice(
            "Not recorded: any downloads between your backup and its restore, or before the loss of their records. Check the directories in which you saved files.",
        );
    }
    if let Some(directory) = &report.remaining_directory {
        print_notice(format_args!("Files remain in the download directory {directory}"));
    }
    let count = format_count(report.remaining_files.len() as u64, "file");
    ensure!(report.remaining_files.is_empty(), "wiped, but {count} must be deleted by hand");
    let count = format_count(report.missing_count, "download");
    ensure!(report.missing_count == 0, "wiped, but {count} may remain in another directory");
    ensure!(!report.has_unrecorded_downloads, "wiped, but unrecorded downloads may remain");
    Ok(())
}

/// Asks the node, if there is one, for its downloads and then to stop, without waiting for it.
fn request_shutdown(data_directory: &Path) -> mpsc::Receiver<DownloadInventory> {
    let (sender, receiver) = mpsc::channel();
    if let Ok(client) = Endpoint::read(data_directory).map(Client::new) {
        thread::spawn(move || {
            let _ = client.get("wipe").map(|list| sender.send(list));
            let _ = client.post::<()>("shutdown", &());
        });
    }
    receiver
}

/// Ends the node's process, if there is one, whether it runs, hangs or is suspended.
fn end_process(data_directory: &Path) -> Result<()> {
    // A failed request or signal shows as a lock that is still held.
    for (signal, timeout) in [(NodeSignal::Resume, EXIT_TIMEOUT), (NodeSignal::Kill, STOP_TIMEOUT)]
    {
        let _ = signal_node(data_directory, signal);
        if wait_until_released(data_directory, timeout)? {
            return Ok(());
        }
    }
    bail!("the keys are destroyed, but the node still runs; end it, and wipe again")
}
