//! `web`.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::Result;
use clap::Args;

use super::output::{Format, print_notice};
use crate::api::Client;
use crate::login_file::open_browser;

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
        try_open_browser(data_directory, &client.create_page_url(link)?);
    }
    Ok(())
}

/// Like [`open_browser`], for a caller that has printed an address, so that a failure is minor.
pub(crate) fn try_open_browser(data_directory: &Path, url: &str) {
    print_notice(match open_browser(data_directory, url) {
        Ok(()) => "If no page opens, paste this address into a browser. It works once.",
        Err(_) => "Open this address in a browser. It works once, within 10 minutes.",
    });
}
