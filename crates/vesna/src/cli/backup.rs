//! `backup export` and `backup import`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use vesna_node::OpenedBackup;
use zeroize::Zeroizing;

use super::files::{NewFile, read_backup_file};
use super::lifecycle::parse_listen_address;
use super::make_absolute;
use super::output::{can_prompt, confirm_action, format_count, format_size, print_notice};
use super::passphrase::{PassphraseSource, require_new};
use crate::api::Client;
use crate::api::types::{BackupConfirmation, BackupState, ShareList, StatusResponse};
use crate::config;
use crate::setup::{ListenRequest, ReplacedState, RestorePlan, check_no_identity};

pub(super) const UNSAVED_KEY_WARNING: &str = "your publishing key is in no backup, and your links \
    end if this disk is lost; run `vesna backup export FILE`";

#[derive(clap::Subcommand)]
pub(super) enum BackupCommand {
    /// Save the identity, the friends and the settings as one encrypted file
    Export(ExportArguments),
    /// Create the data directory from such a file, instead of `init`
    Import(ImportArguments),
}

#[derive(Args)]
pub(super) struct ExportArguments {
    /// The file to create
    path: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseSource,
    /// Read the backup's own passphrase from the first line of this file instead of asking
    #[arg(long = "backup-passphrase-file", value_name = "PATH")]
    backup_passphrase_path: Option<PathBuf>,
}

#[derive(Args)]
pub(super) struct ImportArguments {
    /// The file from `backup export`
    path: PathBuf,
    /// The address for friends, instead of the backup's
    #[arg(long, value_name = "ADDRESS", value_parser = parse_listen_address)]
    listen: Option<ListenRequest>,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

pub(super) fn export_backup(data_directory: &Path, arguments: ExportArguments) -> Result<()> {
    let path = make_absolute(&arguments.path)?;
    let file = NewFile::create(&path)?;
    let passphrase = arguments.passphrase.read_current(data_directory)?;
    let backup_passphrase = require_new(
        arguments.backup_passphrase_path.as_deref(),
        "--backup-passphrase-file",
        "Passphrase for the backup: ",
    )?;
    let passphrase = passphrase.as_deref().map(String::as_str);
    let settings = config::read_complete_text(data_directory)?;
    let content =
        vesna_node::export_backup(data_directory, passphrase, &backup_passphrase, Some(settings))?;
    let saved = file.save_stream(content)?;
    if let Some(key) = vesna_node::check_backup(saved, &path, &backup_passphrase)? {
        // After a failure, as on a full disk, the node only goes on asking for a backup.
        match Client::connect(data_directory) {
            Ok(client) => _ = client.post::<()>("backup/confirm", &BackupConfirmation { key }),
            Err(_) => _ = vesna_node::confirm_backup(data_directory, passphrase, key),
        }
    }
    print_notice(format_args!(
        "Saved {}. Keep it away from this computer, and export again when your friends, \
         settings, publishing key or deposits change.",
        path.display()
    ));
    Ok(())
}

/// Asks for a backup if the node has a publishing key that is in none.
pub(super) fn report_unsaved_key(client: &Client) {
    let response = client.get::<StatusResponse>("status");
    if response.is_ok_and(|response| response.status.has_unsaved_publishing_key) {
        print_notice(format_args!("Warning: {UNSAVED_KEY_WARNING}."));
    }
}

/// Says what a restored node cannot know, before its user confirms its first share.
pub(super) fn report_lost_history(client: &Client) -> Result<()> {
    if client.get::<BackupState>("backup/state")?.has_lost_history
        && client.get::<ShareList>("shares")?.shares.is_empty()
    {
        print_notice(
            "Warning: this node was restored, or has lost its database, and does not know what you \
             decided last. Leave out, with --exclude, each file that you have withdrawn or given a \
             time since your backup. If you have chosen a custodian since, run `vesna deposit \
             request` first.",
        );
    }
    Ok(())
}

pub(super) fn import_backup(data_directory: &Path, arguments: ImportArguments) -> Result<()> {
    let path = make_absolute(&arguments.path)?;
    let content = read_backup_file(&path)?;
    check_no_identity(data_directory)?;
    let (backup, passphrase) = arguments.passphrase.unlock(|passphrase| {
        let passphrase = passphrase.ok_or(vesna_store::Error::PassphraseRequired)?;
        let backup = OpenedBackup::open(&content, &path, passphrase)?;
        Ok::<_, vesna_node::Error>((backup, Zeroizing::new(passphrase.to_owned())))
    })?;
    let (has_settings, deposit_count) = (backup.get_settings().is_some(), backup.count_deposits());
    let mut plan = RestorePlan::new(data_directory, backup, arguments.listen)?;
    if let Some(quota_bytes) = plan.get_pending_mirror_quota() {
        print_notice(format_args!(
            "This backup has a mirror of {}, which stores and serves other people's recordings.",
            format_size(quota_bytes)
        ));
        if deposit_count > 0 {
            print_notice(format_args!(
                "It also has {} of friends. One whose recordings are not on this disk waits for \
                 `vesna deposit accept`, since you may have deleted it.",
                format_count(deposit_count as u64, "deposit")
            ));
        }
        // A script that gives a passphrase file may run in a terminal, and expects no question.
        let may_ask = can_prompt() && arguments.passphrase.path.is_none();
        if !may_ask || confirm_action("Run that mirror again?")? {
            plan.resume_mirror();
            print_notice("It runs again; `vesna mirror quota 0` turns it off.");
        }
    }
    if plan.omits_share_downloads() {
        print_notice("This backup shared your downloads. That is off until you turn it on again.");
    }
    let friend_count = plan.apply(data_directory, &passphrase, ReplacedState::Absent)?;
    if !has_settings {
        print_notice(
            "Warning: this backup has no settings. If you used a proxy, set it again first.",
        );
    }
    print_notice(format_args!(
        "Restored the identity and {} in {}, encrypted with the backup's passphrase.",
        format_count(friend_count as u64, "friend"),
        data_directory.display()
    ));
    print_notice(
        "No friend is contacted yet, because you may have removed some since the backup. Start the \
         node with `vesna run`, and confirm each one in the page or with `vesna friend restore NAME`.",
    );
    Ok(())
}
