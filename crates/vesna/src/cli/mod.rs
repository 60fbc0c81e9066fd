//! The command line.
//!
//! Results go to stdout; progress, notices and errors to stderr. A failure is one line and a
//! non-zero status: 2 for wrong usage, and 1 otherwise.

mod args;
mod backup;
mod browse;
mod catalog;
mod collection;
mod collection_text;
mod demo;
mod deposit;
mod device;
mod download;
mod entry;
mod files;
mod follow;
mod friend;
mod get;
mod lifecycle;
mod listen;
mod mirror;
mod outdated_entries;
mod output;
mod passphrase;
mod proxy;
mod publish;
mod publisher;
mod search;
mod service;
mod share;
mod start;
mod status;
mod web;
mod wipe;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};

use self::args::{Arguments, Command};
use self::backup::BackupCommand;
use self::catalog::{CatalogCommand, Undecided};
use self::collection::CollectionCommand;
use self::deposit::DepositCommand;
use self::download::DownloadCommand;
use self::output::{Format, StdoutClosed, print_notice, write_stdout};
use self::share::ShareCommand;
use crate::api::{Client, Endpoint};
use crate::paths::{expand_home, find_default_directory};
use crate::process;

const USAGE_EXIT_CODE: u8 = 2;

/// Runs the command in the process's arguments, and returns its exit status.
pub fn run_command_line() -> ExitCode {
    let mut words: Vec<_> = std::env::args_os().collect();
    // A double click gives no arguments.
    if cfg!(windows) && words.len() == 1 {
        words.push("start".into());
    }
    let mut result = Arguments::try_parse_from(&words);
    if result.as_ref().is_ok_and(|arguments| arguments.json) {
        // The arguments that a prompt would ask for are now required.
        output::disable_prompts();
        result = Arguments::try_parse_from(&words);
    }
    let arguments = match result {
        Ok(arguments) => arguments,
        Err(error) => return report_usage_error(&error),
    };
    match run_command(arguments) {
        // The reader, such as `head`, has all that it asked for.
        Err(error) if error.is::<StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            print_notice(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
        Ok(()) => ExitCode::SUCCESS,
    }
}

fn run_command(Arguments { data_directory, json, command }: Arguments) -> Result<()> {
    process::forbid_memory_dumps().context("cannot disable core dumps")?;
    vesna_store::isolate_tag_parsers("read-tags");
    let format = if json { Format::Json } else { Format::Text };
    // A wipe destroys both states of an interrupted restore, and must not wait or fail for it.
    let is_wipe = matches!(command, Command::Wipe(_));
    let find_directory = || {
        let directory = find_data_directory(data_directory.as_deref())?;
        if !is_wipe {
            vesna_store::finish_replacement(&directory)?;
        }
        anyhow::Ok(directory)
    };
    let find_existing_directory = || {
        let directory = find_directory()?;
        ensure!(
            // After `start`, a process serves the set-up page.
            vesna_store::is_initialized(&directory) || Endpoint::read(&directory).is_ok(),
            "there is no identity in {}; create one with `vesna init`",
            directory.display()
        );
        Ok(directory)
    };
    let connect = || anyhow::Ok(Client::connect(&find_existing_directory()?)?);
    let connect_to_network =
        || connect().and_then(|client| entry::report_missing_entry(&client).map(|()| client));

    let undecided = classify_command(&command);
    let may_create_key = matches!(
        command,
        Command::Collection(CollectionCommand::Create { .. })
            | Command::Catalog(CatalogCommand::Create { .. })
            | Command::Publish(_)
            | Command::Publisher(_)
    );
    match command {
        Command::Start(arguments) => start::start_application(find_directory()?, arguments),
        Command::Init(arguments) => lifecycle::init_node(&find_directory()?, arguments),
        Command::Run(arguments) => lifecycle::run_node(&find_existing_directory()?, arguments),
        Command::Stop => lifecycle::stop_node(&find_existing_directory()?),
        Command::Unlock(source) => passphrase::unlock_node(&find_existing_directory()?, &source),
        // The data directory of a service that is to be removed may be gone.
        Command::Service(command) => service::run_command(&find_directory()?, command),
        Command::Passphrase(arguments) => {
            passphrase::set_passphrase(&find_existing_directory()?, arguments)
        }
        // An interrupted wipe may have left files but no identity.
        Command::Wipe(arguments) => wipe::wipe_node(&find_directory()?, arguments),
        Command::Web(arguments) => web::show_page(&find_existing_directory()?, arguments, format),
        Command::Friend(command) => friend::run_command(&connect()?, command, format),
        Command::Proxy(command) => proxy::run_command(&connect()?, command),
        Command::Entry(command) => entry::run_command(&connect()?, command, format),
        Command::Backup(BackupCommand::Export(arguments)) => {
            backup::export_backup(&find_existing_directory()?, arguments)
        }
        Command::Backup(BackupCommand::Import(arguments)) => {
            backup::import_backup(&find_directory()?, arguments)
        }
        Command::Share(command) => {
            share::run_command(&connect()?.without_timeout(), command, format)
        }
        Command::Collection(command) => collection::run_command(&connect()?, command, format),
        Command::Follow(command) => follow::run_command(&connect_to_network()?, command, format),
        Command::Publish(arguments) => {
            publish::run_publish(&connect()?.without_timeout(), arguments, format)
        }
        Command::Publisher(command) => {
            publisher::run_command(&connect()?, &find_directory()?, command, format)
        }
        Command::Search(arguments) => search::run_search(&connect_to_network()?, arguments, format),
        Command::Browse(arguments) => {
            browse::run_browse(&connect()?.without_timeout(), arguments, format)
        }
        Command::Get(arguments) => get::run_get(&connect_to_network()?, arguments, format),
        Command::Listen(arguments) => {
            listen::run_listen(&connect_to_network()?.without_timeout(), arguments, format)
        }
        Command::Download(command) => download::run_command(&connect()?, command, format),
        Command::Deposit(command) => {
            deposit::run_command(&connect()?, &find_existing_directory()?, command, format)
        }
        Command::Device(command) => device::run_command(&connect()?, command, format),
        Command::Catalog(command) => {
            catalog::run_command(&connect()?.without_timeout(), command, format)
        }
        Command::Mirror(command) => mirror::run_command(&connect()?, command, format),
        Command::Status => status::show_status(&connect()?, format),
        Command::RotateKey => Ok(connect()?.post("rotate-key", &())?),
        Command::Demo => demo::run_demo(),
        Command::DemoNode => demo::run_node_process(),
        Command::ReadTags => Ok(vesna_store::serve_tag_requests()?),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "vesna", &mut script);
            write_stdout(&script)
        }
    }?;
    if may_create_key && format == Format::Text {
        backup::report_unsaved_key(&connect()?);
    }
    undecided.map_or(Ok(()), |undecided| {
        catalog::check_catalogs(&connect()?.without_timeout(), undecided, format)
    })
}

fn find_data_directory(argument: Option<&Path>) -> Result<PathBuf> {
    match argument {
        Some(path) => make_absolute(path),
        None => {
            find_default_directory().context("this user has no home directory; give --data-dir")
        }
    }
}

/// Resolves a path from the command line, since the node has another working directory.
fn make_absolute(path: &Path) -> Result<PathBuf> {
    std::path::absolute(expand_home(path)).with_context(|| format!("invalid path {path:?}"))
}

/// Prints help in full, and an error as one line without the usage that clap appends.
fn report_usage_error(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let paragraphs: Vec<String> = text
        .split("\n\n")
        .take_while(|paragraph| !paragraph.starts_with("Usage:"))
        .filter(|paragraph| !paragraph.starts_with("For more information"))
        .map(|paragraph| paragraph.split_whitespace().collect::<Vec<_>>().join(" "))
        .collect();
    print_notice(paragraphs.join("; "));
    ExitCode::from(USAGE_EXIT_CODE)
}

/// Returns how `command` ends with outdated entries, if it can cause them or has to wait for them.
fn classify_command(command: &Command) -> Option<Undecided> {
    match command {
        Command::Share(ShareCommand::Add { share, .. }) if share.offers_less() => {
            Some(Undecided::Fails)
        }
        Command::Share(ShareCommand::Remove { .. })
        | Command::Collection(CollectionCommand::Remove { .. })
        | Command::Deposit(DepositCommand::Withdraw { .. })
        | Command::Download(DownloadCommand::Delete { .. }) => Some(Undecided::Fails),
        Command::Share(ShareCommand::Add { .. } | ShareCommand::Accept { .. })
        | Command::Collection(CollectionCommand::Create { .. })
        | Command::Publish(_)
        | Command::Deposit(DepositCommand::Release(_))
        | Command::Catalog(
            CatalogCommand::Add(_) | CatalogCommand::Remove { .. } | CatalogCommand::Restore { .. },
        ) => Some(Undecided::Warns),
        _ => None,
    }
}
