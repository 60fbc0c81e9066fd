//! `wipe`.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use vesna_store::DetachedDocument;

use super::lifecycle::{STOP_TIMEOUT, wait_until_released};
use super::output::{confirm_action, format_count, print_notice};
use super::passphrase::{PassphraseSource, can_prompt};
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
    /// Also delete the completed downloads; their list needs the passphrase, if there is one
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
    let wipe_result =
        end_node(data_directory).and_then(|()| wipe::delete_directory(data_directory));
    let has_requests = matches!(requests, Ok(Some(_)));
    let question = "The keys are destroyed. Delete the completed downloads too?";
    if !(arguments.downloads || (has_requests && !arguments.yes && confirm_action(question)?)) {
        wipe_result?;
        print_notice("Wiped. Shared files and completed downloads are still on disk.");
        return Ok(());
    }
    let delete_downloads = || match requests? {
        Some(document) => wipe::delete_downloads(
            &arguments.passphrase.unlock(|passphrase| document.decode(passphrase))?,
        ),
        None => Ok(0),
    };
    let deletion_result = delete_downloads().context("wiped, but not every download is deleted");
    wipe::remove_empty_directories(data_directory);
    let downloads = format_count(wipe_result.and(deletion_result)?, "download");
    print_notice(format_args!("Wiped, and deleted {downloads}. Shared files are still on disk."));
    Ok(())
}

/// Ends the node's process, if there is one, whether it runs, hangs or is suspended.
fn end_node(data_directory: &Path) -> Result<()> {
    // A failed request or signal shows as a lock that is still held.
    if let Ok(endpoint) = Endpoint::read(data_directory) {
        thread::spawn(|| Client::new(endpoint).post::<()>("shutdown", &()).is_ok());
    }
    for (signal, timeout) in [(NodeSignal::Resume, EXIT_TIMEOUT), (NodeSignal::Kill, STOP_TIMEOUT)]
    {
        let _ = signal_node(data_directory, signal);
        if wait_until_released(data_directory, timeout)? {
            return Ok(());
        }
    }
    bail!("the keys are destroyed, but the node still runs; end it, and wipe again")
}
