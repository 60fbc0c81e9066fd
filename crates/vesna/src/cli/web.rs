//! `web`.

use std::env;
use std::io::{self, IsTerminal};
use std::num::NonZeroU16;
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
    /// Print the address for another computer, whose PORT is forwarded to the node's by SSH
    #[arg(long, value_name = "PORT", conflicts_with = "open")]
    port: Option<NonZeroU16>,
}

pub(super) fn show_page(
    data_directory: &Path,
    arguments: WebArguments,
    format: Format,
) -> Result<()> {
    let WebArguments { link, open, no_open, port } = arguments;
    let client = Client::connect(data_directory)?;
    let url =
        client.create_forwarded_url(port.map_or(client.get_port(), u16::from), link.clone())?;
    format.print_result(&serde_json::json!({ "url": url }), &url)?;
    let is_interactive = !no_open && io::stdout().is_terminal();
    if is_interactive && !open && (port.is_some() || is_remote_session()) {
        let (api_port, port) = (client.get_port(), port.map_or(client.get_port(), u16::from));
        print_notice(format_args!(
            "Open it on your own computer, while `ssh -L {port}:127.0.0.1:{api_port} HOST` runs \
             there. It works once, within 10 minutes."
        ));
    } else if open || is_interactive {
        // The browser gets a code of its own, so the printed one stays valid.
        try_open_browser(data_directory, &client.create_page_url(link)?);
    }
    Ok(())
}

/// Returns whether the user is logged in by SSH, where a browser would have no display.
fn is_remote_session() -> bool {
    env::var_os("SSH_CONNECTION").is_some() && env::var_os("DISPLAY").is_none()
}

/// Like [`open_browser`], for a caller that has printed an address, so that a failure is minor.
pub(super) fn try_open_browser(data_directory: &Path, url: &str) {
    print_notice(match open_browser(data_directory, url) {
        Ok(()) => "If no page opens, paste this address into a browser. It works once.",
        Err(_) => "Open this address in a browser. It works once, within 10 minutes.",
    });
}
