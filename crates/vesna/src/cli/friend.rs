//! `friend invite`, `accept`, `list`, `verify`, `restore` and `remove`.

mod local;

use std::io::{self, IsTerminal};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanDuration;
use qrcode::Color;
use qrcode::render::Renderer;
use qrcode::render::unicode::Dense1x2;
use vesna_node::{ConnectionProblem, Friend, FriendName, Transport};

use super::entry::{ENTRY_NOTICE, describe_online_share, report_missing_entry};
use super::output::{
    Format, can_prompt, format_rate, is_interactive, print_notice, prompt_answer, prompt_paragraph,
    read_input,
};
use super::proxy::{FriendProxyArguments, describe_proxy};
use crate::api::Client;
use crate::api::types::{
    AcceptRequest, AddressRequest, FriendList, InviteRequest, InviteResponse, NameRequest,
    RestoreFriendRequest, StatusResponse, VerifyRequest,
};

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
        #[command(flatten)]
        name: NameArguments,
        /// Suggest this catalog for browsing; whoever reads the code learns its link
        #[arg(long, value_name = "LINK")]
        catalog: Option<String>,
    },
    /// Redeem a friend's code
    Accept {
        #[command(flatten)]
        name: NameArguments,
        /// The code, which may contain spaces and line breaks; - reads it from stdin
        /// [default: ask, so that the shell's history has none]
        #[arg(required = !can_prompt())]
        code: Vec<String>,
    },
    /// List friends, with their safety numbers and why they are offline
    List,
    /// Confirm that a friend sees the same safety number, and decide whether it is an entry
    Verify {
        /// The name in `friend list`
        name: String,
        /// The number that the friend reads to you; required without a terminal
        /// [default in a terminal: show your own, and ask for yes or no]
        #[arg(value_name = "DIGITS", required = !can_prompt())]
        safety_number: Vec<String>,
        /// Make the friend an entry, who may know what you listen to and share
        /// [default: ask in a terminal, and otherwise change no entry]
        #[arg(long)]
        entry: bool,
        /// Make the friend an ordinary friend
        #[arg(long, conflicts_with = "entry")]
        no_entry: bool,
    },
    /// Dial a friend at a new address too, such as one on your local network
    Address {
        /// The name in `friend list`
        name: String,
        /// An IP address or a host name, as the friend's `vesna status` shows it; "" erases the last one
        address: String,
    },
    /// Look for offline friends on the local network, for 10 minutes
    Discover(local::DiscoverArguments),
    /// Connect again to a friend from a backup
    Restore {
        /// The name in `friend list`
        name: String,
        /// Connect without a proxy, if the backup has none for this friend
        #[arg(long = "direct", conflicts_with = "proxy")]
        may_dial_directly: bool,
        #[command(flatten)]
        proxy: FriendProxyArguments,
    },
    /// End a friendship, or revoke an invite
    Remove {
        /// The name in `friend list`
        name: String,
    },
}

#[derive(Args)]
pub(super) struct NameArguments {
    /// Your name for the friend; it stays on this computer
    name: String,
    /// The two of you are inviting each other, and the open invite of this name is theirs
    #[arg(long = "same-person")]
    is_same_person: bool,
    #[command(flatten)]
    proxy: FriendProxyArguments,
}

impl NameArguments {
    fn build_request(self) -> Result<FriendName> {
        let proxy = self.proxy.build_request()?;
        Ok(FriendName { name: self.name, is_same_person: self.is_same_person, proxy })
    }
}

pub(super) fn run_command(client: &Client, command: FriendCommand, format: Format) -> Result<()> {
    match command {
        FriendCommand::Invite { name, catalog } => {
            create_invite(client, &InviteRequest { name: name.build_request()?, catalog }, format)
        }
        FriendCommand::Accept { name, code } => {
            accept_invite(client, name.build_request()?, code.join(" "), format)
        }
        FriendCommand::List => list_friends(client, format),
        FriendCommand::Verify { name, safety_number, entry, no_entry } => {
            let is_entry = (entry || no_entry).then_some(entry);
            let request = VerifyRequest { name, safety_number: safety_number.join(" "), is_entry };
            verify_friend(client, request, format)
        }
        FriendCommand::Address { name, address } => {
            local::set_address(client, &AddressRequest { name, address }, format)
        }
        FriendCommand::Discover(arguments) => local::discover_friends(client, arguments, format),
        FriendCommand::Restore { name, may_dial_directly, proxy } => {
            let proxy = proxy.build_request()?;
            restore_friend(client, &RestoreFriendRequest { name, proxy, may_dial_directly }, format)
        }
        FriendCommand::Remove { name } => {
            client.post::<()>("friends/remove", &NameRequest { name })?;
            report_missing_entry(client)
        }
    }
}

fn create_invite(client: &Client, request: &InviteRequest, format: Format) -> Result<()> {
    let InviteResponse { invite, qr_rows } = client.post_secret("friends/invite", request)?;
    if io::stderr().is_terminal() {
        print_qr_code(&qr_rows);
    }
    format.print_result(&invite, &invite.code)?;
    let lifetime_s = invite.expires_at_unix_s.saturating_sub(vesna_node::get_unix_time());
    let address_text = if invite.addresses.is_empty() {
        "no address".to_owned()
    } else {
        format!("your address ({})", invite.addresses.join(", "))
    };
    print_notice(format_args!(
        "Send this code to {} privately. It works once, within {}, and names {address_text}.",
        invite.name,
        HumanDuration(Duration::from_secs(lifetime_s)),
    ));
    if invite.addresses.is_empty() {
        print_notice(
            "Warning: with a proxy, this code connects only through a common friend who is online. \
             Otherwise ask for their invite.",
        );
    } else if !invite.has_public_address {
        print_notice(
            "Warning: from outside your local network, this code connects only through a common \
             friend. Otherwise turn on `port_mapping`, or ask for their invite.",
        );
    }
    let StatusResponse { status, .. } = client.get("status")?;
    if status.friends.entry_vacancy_count > 0 {
        print_notice(format_args!("Your first two friends become your entries. {ENTRY_NOTICE}"));
    }
    Ok(())
}

/// Draws black on white, whatever the terminal's own colours are.
pub(super) fn print_qr_code(rows: &[String]) {
    let modules: Vec<Color> = (rows.concat().chars())
        .map(|module| if module == '1' { Color::Dark } else { Color::Light })
        .collect();
    for line in Renderer::<Dense1x2>::new(&modules, rows.len(), QUIET_ZONE_WIDTH).build().lines() {
        eprintln!("\x1b[30;107m{line}\x1b[0m");
    }
}

fn accept_invite(
    client: &Client,
    name: FriendName,
    mut code: String,
    format: Format,
) -> Result<()> {
    if code == "-" {
        code = read_input(MAX_CODE_LEN).context("cannot read the code from stdin")?;
    } else if code.is_empty() && can_prompt() {
        code = prompt_paragraph("Paste the code, and end it with an empty line: ")?;
    }
    let friend = client.post_secret("friends/accept", &AcceptRequest { name, code })?;
    let friend = wait_until_online(client, friend)?;
    let Friend { name, safety_number, problem, .. } = &friend;
    let text = match (problem, safety_number) {
        (None, Some(number)) => format!(
            "Connected to {name}. Check by phone or in person that they see the same safety number, \
             {number}, and then run `vesna friend verify {name:?}`."
        ),
        _ => format!("Added {name}, and still dialling: {}", describe_link(&friend)),
    };
    format.print_outcome(&friend, text)?;
    if friend.is_entry {
        print_notice(format_args!(
            "{name} is one of your entries. {ENTRY_NOTICE} See `vesna entry`."
        ));
    }
    super::browse::print_suggestions(client)
}

fn verify_friend(client: &Client, mut request: VerifyRequest, format: Format) -> Result<()> {
    if can_prompt() {
        // For an unknown friend, or one without a number, the node's refusal names the cause.
        if let Some(Friend { name, safety_number: Some(number), is_entry, .. }) =
            find_friend(client, &request.name)?
        {
            if request.safety_number.is_empty() {
                print_notice(format_args!("Safety number: {number}"));
                let question =
                    format!("Has {name} read you the same number, by phone or in person?");
                // Digits, or any other text, are no refusal, which would advise a removal.
                ensure!(
                    prompt_answer(&format!("{question} [y/N] "))? == Some(true),
                    "{name} stays unverified; if the numbers differ, remove this friend"
                );
                request.safety_number = number;
            }
            // Verifying makes a fallback entry a full one, so the answer must come first.
            if request.is_entry.is_none() && format == Format::Text {
                request.is_entry = prompt_entry(&name, is_entry)?;
            }
        }
    }
    let friend: Friend = client.post("friends/verify", &request)?;
    let role = if friend.is_entry { "an entry" } else { "not an entry" };
    format.print_outcome(&friend, format_args!("{} is verified. They are {role}.", friend.name))?;
    report_missing_entry(client)
}

fn restore_friend(client: &Client, request: &RestoreFriendRequest, format: Format) -> Result<()> {
    // The user may have removed this entry after the backup was made.
    if is_interactive()
        && format == Format::Text
        && let Some(Friend { name, is_entry: true, problem: Some(ConnectionProblem::Held), .. }) =
            find_friend(client, &request.name)?
        && prompt_entry(&name, true)? == Some(false)
    {
        client.post::<Friend>("entries/remove", &NameRequest { name })?;
    }
    let friend: Friend = client.post_secret("friends/restore", request)?;
    let role = if friend.is_entry { " They are an entry." } else { "" };
    format.print_outcome(&friend, format_args!("Connecting to {}.{role}", friend.name))
}

fn find_friend(client: &Client, name: &str) -> Result<Option<Friend>> {
    let FriendList { friends } = client.get("friends")?;
    Ok(vesna_node::find_named_friend(&friends, name, |friend| &friend.name).cloned())
}

/// Asks whether the friend `name` is to be an entry. `None` keeps `is_entry`.
fn prompt_entry(name: &str, is_entry: bool) -> io::Result<Option<bool>> {
    print_notice(ENTRY_NOTICE);
    let hint = if is_entry { "Y/n" } else { "y/N" };
    prompt_answer(&format!(
        "May {name} know what you listen to and share, and be an entry? [{hint}] "
    ))
}

/// Returns `friend` when its link is up, or as it is after [`CONNECT_TIMEOUT`].
pub(super) fn wait_until_online(client: &Client, mut friend: Friend) -> Result<Friend> {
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
        let role = if friend.is_entry { "entry" } else { "" };
        let verification = if friend.is_verified { "verified" } else { "unverified" };
        let number = friend.safety_number.as_ref();
        let number = number.map(|number| format!("{verification:10}  safety number {number}  "));
        let (number, link) = (number.unwrap_or_default(), describe_link(friend));
        let proxy = friend.proxy.as_ref().map(|proxy| format!("; proxy {}", describe_proxy(proxy)));
        let text = format!(
            "{:width$}  {state}  {role:5}  {number}{link}{}{}",
            friend.name,
            describe_online_share(friend),
            proxy.unwrap_or_default()
        );
        if friend.is_duplicated {
            print_notice(format_args!(
                "warning: the identity of {} has run in two places at once, so somebody may have a \
                 copy of it. Ask them in person. If that was not their doing, remove this friend; \
                 otherwise verify them again.",
                friend.name
            ));
        }
        format.print_result(friend, text.trim_end())
    })
}

fn describe_link(friend: &Friend) -> String {
    let problem = friend.problem.or(friend.is_filtered.then_some(ConnectionProblem::Filtered));
    match (problem, friend.round_trip_ms) {
        (Some(problem), _) => problem.to_string(),
        (None, Some(round_trip_ms)) => {
            let transport = if friend.transport == Some(Transport::Tcp) { " over TCP" } else { "" };
            let rate = friend.uplink_kbit.map(|kbit| format!(", uplink {}", format_rate(kbit)));
            format!("{round_trip_ms} ms{transport}{}", rate.unwrap_or_default())
        }
        (None, None) => String::new(),
    }
}
