//! `friend invite`, `accept`, `list` and `remove`.

use std::io::{self, IsTerminal, Read};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Subcommand;
use indicatif::HumanDuration;
use qrcode::Color;
use qrcode::render::Renderer;
use qrcode::render::unicode::Dense1x2;
use vesna_node::Friend;

use super::output::{Format, print_notice};
use crate::api::Client;
use crate::api::types::{AcceptRequest, FriendList, InviteResponse, NameRequest};

/// How long `accept` waits for the link. The node goes on dialling afterwards.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(12);
const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The most bytes that are read from stdin as a code.
const MAX_CODE_LEN: u64 = 16 * 1024;

/// The light border that scanners need around a QR code, in modules.
const QUIET_ZONE_WIDTH: u32 = 4;

#[derive(Subcommand)]
pub(super) enum FriendCommand {
    /// Print a single-use code to send to a friend
    Invite {
        /// Your name for the friend; it stays on this computer
        name: String,
    },
    /// Redeem a friend's code
    Accept {
        /// Your name for the friend; it stays on this computer
        name: String,
        /// The code, which may contain spaces and line breaks; - reads it from stdin
        #[arg(required = true)]
        code: Vec<String>,
    },
    /// List friends, with their safety numbers and why they are offline
    List,
    /// End a friendship, or revoke an invite
    Remove {
        /// The name in `friend list`
        name: String,
    },
}

pub(super) fn run_command(client: &Client, command: FriendCommand, format: Format) -> Result<()> {
    match command {
        FriendCommand::Invite { name } => create_invite(client, name, format),
        FriendCommand::Accept { name, code } => accept_invite(client, name, code.join(" "), format),
        FriendCommand::List => list_friends(client, format),
        FriendCommand::Remove { name } => Ok(client.post("friends/remove", &NameRequest { name })?),
    }
}

fn create_invite(client: &Client, name: String, format: Format) -> Result<()> {
    let InviteResponse { invite, qr_rows } =
        client.post("friends/invite", &NameRequest { name })?;
    if io::stderr().is_terminal() {
        print_qr_code(&qr_rows);
    }
    format.print_result(&invite, &invite.code)?;
    let expiry = UNIX_EPOCH + Duration::from_secs(invite.expires_at_unix_s);
    print_notice(format_args!(
        "Send this code to {} privately. It works once, within {}, and names your address ({}).",
        invite.name,
        HumanDuration(expiry.duration_since(SystemTime::now()).unwrap_or_default()),
        invite.addresses.join(", ")
    ));
    Ok(())
}

/// Draws black on white, whatever the terminal's own colours are.
fn print_qr_code(rows: &[String]) {
    let modules: Vec<Color> = (rows.concat().chars())
        .map(|module| if module == '1' { Color::Dark } else { Color::Light })
        .collect();
    for line in Renderer::<Dense1x2>::new(&modules, rows.len(), QUIET_ZONE_WIDTH).build().lines() {
        eprintln!("\x1b[30;107m{line}\x1b[0m");
    }
}

fn accept_invite(client: &Client, name: String, mut code: String, format: Format) -> Result<()> {
    if code == "-" {
        code = io::read_to_string(io::stdin().take(MAX_CODE_LEN))
            .context("cannot read the code from stdin")?;
    }
    let friend = client.post("friends/accept", &AcceptRequest { name, code })?;
    let friend = wait_until_online(client, friend)?;
    let Friend { name, safety_number, problem, .. } = &friend;
    let text = match (problem, safety_number) {
        (None, Some(number)) => format!(
            "Connected to {name}. Check by phone or in person that `vesna friend list` shows them \
             the same safety number: {number}"
        ),
        _ => format!("Added {name}, and still dialling: {}", describe_link(&friend)),
    };
    format.print_outcome(&friend, text)
}

/// Returns `friend` when its link is up, or as it is after [`CONNECT_TIMEOUT`].
pub(crate) fn wait_until_online(client: &Client, mut friend: Friend) -> Result<Friend> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    while !friend.online && Instant::now() < deadline {
        thread::sleep(CONNECT_POLL_INTERVAL);
        let FriendList { friends } = client.get("friends")?;
        let current = friends.into_iter().find(|current| current.name == friend.name);
        friend = current.with_context(|| format!("the friend {} was removed", friend.name))?;
    }
    Ok(friend)
}

fn list_friends(client: &Client, format: Format) -> Result<()> {
    let FriendList { friends } = client.get("friends")?;
    if friends.is_empty() && format == Format::Text {
        print_notice("No friends yet. Add one with `vesna friend invite NAME`.");
    }
    let width = friends.iter().map(|friend| friend.name.chars().count()).max().unwrap_or(0);
    friends.iter().try_for_each(|friend| {
        let state = if friend.online { "online " } else { "offline" };
        let number = friend.safety_number.as_ref();
        let number = number.map(|number| format!("safety number {number}  ")).unwrap_or_default();
        let text = format!("{:width$}  {state}  {number}{}", friend.name, describe_link(friend));
        format.print_result(friend, text.trim_end())
    })
}

fn describe_link(friend: &Friend) -> String {
    match (friend.problem, friend.round_trip_ms) {
        (Some(problem), _) => problem.to_string(),
        (None, Some(round_trip_ms)) if friend.transport == Some(vesna_node::Transport::Tcp) => {
            format!("{round_trip_ms} ms over TCP")
        }
        (None, Some(round_trip_ms)) => format!("{round_trip_ms} ms"),
        (None, None) => String::new(),
    }
}
