//! `passphrase`, `unlock`, and how every command obtains one: from a file or the terminal.
//!
//! A passphrase is never an argument or an environment variable, which other processes can read.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use vesna_node::ErrorKind;
use zeroize::Zeroizing;

use super::output::{can_prompt, print_notice};
use crate::api::types::{PassphraseRequest, StartupRequest, StartupState, StartupStatus};
use crate::api::{Client, Endpoint};

/// The longest passphrase in a file, in bytes.
const MAX_PASSPHRASE_LEN: usize = 4096;

/// How often the user is asked before the command fails.
const MAX_ATTEMPT_COUNT: usize = 3;

pub(super) type Passphrase = Zeroizing<String>;

#[derive(Args)]
pub(super) struct PassphraseSource {
    /// Read the passphrase from the first line of this file instead of asking
    #[arg(id = "passphrase_path")]
    #[arg(long = "passphrase-file", env = "VESNA_PASSPHRASE_FILE", value_name = "PATH")]
    pub(super) path: Option<PathBuf>,
}

#[derive(Args)]
pub(super) struct PassphraseArguments {
    #[command(flatten)]
    current: PassphraseSource,
    /// Read the new passphrase from the first line of this file instead of asking
    #[arg(long = "new-passphrase-file", value_name = "PATH")]
    new_path: Option<PathBuf>,
}

impl PassphraseSource {
    /// Calls `open` with the passphrase in the file, or else with none. If `open` needs one, asks
    /// for it until it is right.
    pub(super) fn unlock<T, E: Into<vesna_node::Error>>(
        &self,
        mut open: impl FnMut(Option<&str>) -> Result<T, E>,
    ) -> Result<T> {
        let mut passphrase = self.path.as_deref().map(read_passphrase).transpose()?;
        let mut attempt_count = 0;
        loop {
            let error = match open(passphrase.as_deref().map(String::as_str)).map_err(Into::into) {
                Err(error) if error.kind == ErrorKind::Passphrase && self.path.is_none() => error,
                result => return Ok(result?),
            };
            ensure!(can_prompt(), "{error}; run in a terminal, or give --passphrase-file");
            match attempt_count {
                0 => {}
                MAX_ATTEMPT_COUNT => bail!(error),
                _ => print_notice("The passphrase is wrong."),
            }
            passphrase = Some(prompt_passphrase("Passphrase: ")?);
            attempt_count += 1;
        }
    }

    /// Returns the checked passphrase of `data_directory`, or `None` if it has none.
    pub(super) fn read_current(&self, data_directory: &Path) -> Result<Option<Passphrase>> {
        self.unlock(|passphrase| {
            vesna_store::check_passphrase(data_directory, passphrase)
                .map(|()| passphrase.map(|text| Zeroizing::new(text.to_owned())))
        })
    }

    /// Returns the passphrase for a new identity, or `None` for an unencrypted one.
    pub(super) fn choose_new(&self) -> Result<Option<Passphrase>> {
        if self.path.is_some() || !can_prompt() {
            return self.path.as_deref().map(read_passphrase).transpose();
        }
        print_notice("A passphrase protects your identity and friends if this computer is seized.");
        prompt_new_passphrase("Passphrase (empty for none): ")
    }
}

/// Adds or changes the passphrase, whether or not the node is running.
pub(super) fn set_passphrase(data_directory: &Path, arguments: PassphraseArguments) -> Result<()> {
    let current = arguments.current.read_current(data_directory)?;
    let new =
        require_new(arguments.new_path.as_deref(), "--new-passphrase-file", "New passphrase: ")?;
    // A node that is locked or has not started gets its new master key at its next start.
    let is_running = |client: &Client| {
        client.get::<StartupStatus>("startup").is_ok_and(|it| it.state == StartupState::Running)
    };
    match current {
        Some(_) if let Some(client) = Client::connect(data_directory).ok().filter(is_running) => {
            client
                .without_timeout()
                .post_secret("passphrase", &PassphraseRequest { current, new })?
        }
        Some(current) => vesna_store::change_passphrase(data_directory, &current, &new)?,
        None => match Endpoint::read(data_directory) {
            Ok(endpoint) => Client::new(endpoint)
                .post_secret("passphrase", &PassphraseRequest { current, new })?,
            Err(_) => vesna_node::add_passphrase(data_directory, &new)?,
        },
    }
    print_notice("The passphrase is set. `vesna run` asks for it from now on.");
    Ok(())
}

/// Gives the passphrase to a node that waits for it, or that the page has locked.
pub(super) fn unlock_node(data_directory: &Path, source: &PassphraseSource) -> Result<()> {
    let client = Client::connect(data_directory)?.without_timeout();
    let passphrase = match client.get::<StartupStatus>("startup")?.state {
        StartupState::Running => {
            print_notice("The node is already running, and is not locked.");
            return Ok(());
        }
        StartupState::New => bail!("the node is not set up; `vesna web` opens the page for that"),
        // It is checked here, so a mistyped one, which may be another secret, is sent nowhere.
        StartupState::Locked | StartupState::Failed => source.read_current(data_directory)?,
    };
    client.post_secret::<()>("startup", &StartupRequest { passphrase, backup: None })?;
    print_notice("The node is running.");
    Ok(())
}

/// Returns the passphrase in the file at `path`, which `option` names, or else asks for a new one.
pub(super) fn require_new(path: Option<&Path>, option: &str, prompt: &str) -> Result<Passphrase> {
    if let Some(path) = path {
        return read_passphrase(path);
    }
    ensure!(can_prompt(), "a new passphrase is needed; run in a terminal, or give {option}");
    prompt_new_passphrase(prompt)?.context("the passphrase is empty")
}

/// Returns the passphrase in the file at `path`, which `option` names, or else asks for it once.
pub(super) fn require_existing(
    path: Option<&Path>,
    option: &str,
    prompt: &str,
) -> Result<Passphrase> {
    if let Some(path) = path {
        return read_passphrase(path);
    }
    ensure!(can_prompt(), "a passphrase is needed; run in a terminal, or give {option}");
    prompt_passphrase(prompt)
}

/// Asks for a passphrase twice. Returns `None` for an empty one.
fn prompt_new_passphrase(prompt: &str) -> Result<Option<Passphrase>> {
    print_notice("Use five or more random words. A forgotten passphrase cannot be recovered.");
    for _ in 0..MAX_ATTEMPT_COUNT {
        let passphrase = prompt_passphrase(prompt)?;
        if passphrase.is_empty() {
            return Ok(None);
        }
        if passphrase == prompt_passphrase("Repeat the passphrase: ")? {
            return Ok(Some(passphrase));
        }
        print_notice("The passphrases differ.");
    }
    bail!("the passphrases differ")
}

fn read_passphrase(path: &Path) -> Result<Passphrase> {
    read_first_line(path)
        .with_context(|| format!("cannot read the passphrase from {}", path.display()))
}

fn prompt_passphrase(prompt: &str) -> Result<Passphrase> {
    rpassword::prompt_password(prompt).map(Zeroizing::new).context("cannot read the passphrase")
}

fn read_first_line(path: &Path) -> Result<Passphrase> {
    let mut line = Passphrase::default();
    BufReader::new(File::open(path)?.take(MAX_PASSPHRASE_LEN as u64 + 1)).read_line(&mut line)?;
    ensure!(line.len() <= MAX_PASSPHRASE_LEN, "it is longer than {MAX_PASSPHRASE_LEN} bytes");
    let passphrase = line.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
    ensure!(!passphrase.is_empty(), "the first line is empty");
    Ok(Zeroizing::new(passphrase.to_owned()))
}
