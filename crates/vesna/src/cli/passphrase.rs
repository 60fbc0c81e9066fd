//! Obtains the passphrase from a file or the terminal.
//!
//! It is never an argument or an environment variable, which other processes can read.

use std::fs::File;
use std::io::{self, BufRead, BufReader, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use zeroize::Zeroizing;

use super::output::print_notice;

/// The longest passphrase in a file, in bytes.
const MAX_PASSPHRASE_LEN: usize = 4096;

/// How often the user is asked before the command fails.
pub(super) const MAX_ATTEMPT_COUNT: usize = 3;

pub(super) type Passphrase = Zeroizing<String>;

#[derive(Args)]
pub(super) struct PassphraseSource {
    /// Read the passphrase from the first line of this file instead of asking
    #[arg(long = "passphrase-file", env = "VESNA_PASSPHRASE_FILE", value_name = "PATH")]
    pub(super) path: Option<PathBuf>,
}

impl PassphraseSource {
    /// Returns the passphrase in the file, if one is given.
    pub(super) fn read_file(&self) -> Result<Option<Passphrase>> {
        let read = |path: &Path| {
            read_first_line(path)
                .with_context(|| format!("cannot read the passphrase from {}", path.display()))
        };
        self.path.as_deref().map(read).transpose()
    }

    /// Returns the passphrase for a new identity, or `None` for an unencrypted one.
    pub(super) fn choose_new(&self) -> Result<Option<Passphrase>> {
        if self.path.is_some() || !can_prompt() {
            return self.read_file();
        }
        print_notice("A passphrase protects your identity and friends if this computer is seized.");
        print_notice("Use five or more random words. A forgotten passphrase cannot be recovered.");
        for _ in 0..MAX_ATTEMPT_COUNT {
            let passphrase = prompt_passphrase("Passphrase (empty for none): ")?;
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
}

/// Returns whether a person can see a question and answer it.
pub(crate) fn can_prompt() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

pub(super) fn prompt_passphrase(prompt: &str) -> Result<Passphrase> {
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
