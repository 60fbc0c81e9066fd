//! `wipe`.

use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use vesna_node::StoredRequests;
use vesna_store::DetachedDocument;

use super::lifecycle::{STOP_TIMEOUT, wait_until_released};
use super::output::{confirm_action, format_count, print_notice};
use super::passphrase::{PassphraseSource, can_prompt};
use crate::api::types::SavedFileList;
use crate::api::{Client, Endpoint};
use crate::process::{NodeSignal, signal_node};
use crate::wipe;

/// How long the node gets to close its links and exit, before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub(super) struct WipeArguments {
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Also delete the completed downloads; a stopped node's list of them needs its passphrase
    #[arg(long)]
    downloads: bool,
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
    let requests = DetachedDocument::read(data_directory, vesna_node::REQUESTS);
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
    let file_list = file_list.try_recv().ok();
    let may_have_files =
        file_list.as_ref().map_or(matches!(requests, Ok(Some(_))), |list| !list.files.is_empty());
    let question = "The keys are destroyed. Delete the completed downloads too?";
    if !(arguments.downloads || (may_have_files && !arguments.yes && confirm_action(question)?)) {
        wipe_result?;
        print_notice("Wiped. Shared files and completed downloads are still on disk.");
        return Ok(());
    }
    let delete_downloads = || {
        if let Some(SavedFileList { files }) = file_list {
            return wipe::delete_downloads(&files);
        }
        let Some(document) = requests? else { return Ok(0) };
        let requests: StoredRequests =
            arguments.passphrase.unlock(|passphrase| document.decode(passphrase))?;
        wipe::delete_downloads(&Vec::from_iter(requests.iter_saved_files().cloned()))
    };
    let deletion_result = delete_downloads().context("wiped, but not every download is deleted");
    wipe::remove_empty_directories(data_directory);
    let downloads = format_count(wipe_result.and(deletion_result)?, "download");
    print_notice(format_args!("Wiped, and deleted {downloads}. Shared files are still on disk."));
    Ok(())
}

/// Asks the node, if there is one, for its downloads and then to stop, without waiting for it.
fn request_shutdown(data_directory: &Path) -> mpsc::Receiver<SavedFileList> {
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
