//! `wipe`.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;

use super::lifecycle::{STOP_TIMEOUT, wait_until_released};
use super::output::{confirm_action, print_notice};
use super::passphrase::can_prompt;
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
}

pub(super) fn wipe_node(data_directory: &Path, arguments: WipeArguments) -> Result<()> {
    if !arguments.yes {
        ensure!(can_prompt(), "wipe cannot be undone; confirm it in a terminal, or give --yes");
        let path = data_directory.display();
        let question = format!("Destroy the identity and the friend list in {path} for good?");
        ensure!(confirm_action(&question)?, "nothing was wiped");
    }
    // The rest of the wipe tries again, and reports any other failure.
    if let Err(error @ vesna_store::Error::NotInitialized { .. }) =
        vesna_store::destroy_keys(data_directory)
    {
        return Err(error.into());
    }
    end_node(data_directory)?;
    wipe::delete_directory(data_directory)?;
    print_notice("Wiped. Shared files and completed downloads are still on disk.");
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
    anyhow::bail!("the keys are destroyed, but the node still runs; end it, and wipe again")
}
