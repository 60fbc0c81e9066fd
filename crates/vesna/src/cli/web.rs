//! `web`.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::Result;
use clap::Args;

use super::output::{Format, print_notice};
use crate::api::Client;
use crate::paths::stage_file;

/// The owner-only file in the data directory that sends a browser to the page.
pub(crate) const REDIRECT_FILE_NAME: &str = "login.html";

#[derive(Args)]
pub(super) struct WebArguments {
    /// A vesna: link to show in the page
    link: Option<String>,
    /// Open a browser, which is the default in a terminal
    #[arg(long)]
    open: bool,
    /// Only print the address
    #[arg(long, conflicts_with = "open")]
    no_open: bool,
}

pub(super) fn show_page(
    data_directory: &Path,
    arguments: WebArguments,
    format: Format,
) -> Result<()> {
    let WebArguments { link, open, no_open } = arguments;
    let client = Client::connect(data_directory)?;
    let url = client.create_page_url(link.clone())?;
    format.print_result(&serde_json::json!({ "url": url }), &url)?;
    if open || (!no_open && io::stdout().is_terminal()) {
        // The browser gets a code of its own, so the printed one stays valid.
        open_browser(data_directory, &client.create_page_url(link)?);
    }
    Ok(())
}

/// Opens `url` in the default browser. The caller has printed an address, so a failure is minor.
///
/// The URL goes through a file, because every user of the machine can read a process's arguments.
pub(crate) fn open_browser(data_directory: &Path, url: &str) {
    let path = data_directory.join(REDIRECT_FILE_NAME);
    let html = format!("<!doctype html><meta http-equiv=\"refresh\" content=\"0; url={url}\">\n");
    let result = stage_file(data_directory, html.as_bytes())
        .and_then(|file| Ok(file.persist(&path)?))
        .and_then(|_| open::that_detached(&path));
    match result {
        Ok(()) => {
            print_notice("If no page opens, paste this address into a browser. It works once.")
        }
        Err(_) => print_notice("Open this address in a browser. It works once, within 10 minutes."),
    }
}
