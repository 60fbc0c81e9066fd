//! `proxy set` and `proxy remove`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use vesna_node::{ProxyDescription, ProxyRequest};

use super::output::print_notice;
use super::passphrase::require_existing;
use crate::api::Client;
use crate::api::types::SetProxyRequest;

#[derive(Subcommand)]
pub(super) enum ProxyCommand {
    /// Connect only through a SOCKS5 proxy
    Set {
        /// The proxy's IP address and port, such as 127.0.0.1:1080
        #[arg(value_name = "ADDRESS", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        proxy: String,
        /// Use it for this friend alone [default: for every friend that has no proxy of its own]
        #[arg(long, value_name = "NAME")]
        friend: Option<String>,
        #[command(flatten)]
        options: ProxyOptions,
    },
    /// Stop using a proxy, and forget its password
    Remove {
        /// Remove the proxy of this friend [default: that of the node]
        #[arg(long, value_name = "NAME")]
        friend: Option<String>,
    },
}

#[derive(Args)]
pub(super) struct FriendProxyArguments {
    /// Contact this friend only through the SOCKS5 proxy at this IP address and port
    #[arg(long, value_name = "ADDRESS", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    proxy: Option<String>,
    #[command(flatten)]
    options: ProxyOptions,
}

/// The options beside an argument with the ID `proxy`.
#[derive(Args)]
pub(super) struct ProxyOptions {
    /// The user name for the proxy; its password is asked for
    #[arg(long = "user", value_name = "USER", requires = "proxy")]
    username: Option<String>,
    /// Read the proxy's password from the first line of this file instead of asking
    #[arg(long = "password-file", value_name = "PATH", requires = "username")]
    password_path: Option<PathBuf>,
    /// Have the proxy connect to this address, as of an obfs4 bridge, and not to the friend's own
    #[arg(long, value_name = "ADDRESS", requires = "proxy")]
    target: Option<String>,
}

impl FriendProxyArguments {
    pub(super) fn build_request(self) -> Result<ProxyRequest> {
        self.options.build_request(self.proxy.unwrap_or_default())
    }
}

impl ProxyOptions {
    /// Reads or asks for the password, if there is a user name.
    fn build_request(self, address: String) -> Result<ProxyRequest> {
        let path = self.password_path.as_deref();
        let password = (self.username.is_some())
            .then(|| require_existing(path, "--password-file", "Proxy password: "));
        Ok(ProxyRequest {
            address,
            password: password.transpose()?.unwrap_or_default(),
            username: self.username.unwrap_or_default().into(),
            target: self.target.unwrap_or_default(),
        })
    }
}

pub(super) fn run_command(client: &Client, command: ProxyCommand) -> Result<()> {
    let (friend, proxy) = match command {
        ProxyCommand::Set { proxy, friend, options } => (friend, options.build_request(proxy)?),
        ProxyCommand::Remove { friend } => (friend, ProxyRequest::default()),
    };
    let outcome =
        if proxy.address.is_empty() { "removed" } else { "set, and no earlier backup has it" };
    let owner = friend.clone().unwrap_or_else(|| "the node".to_owned());
    client.post_secret::<()>("proxy", &SetProxyRequest { friend, proxy })?;
    print_notice(format_args!("The proxy for {owner} is {outcome}. See `vesna friend list`."));
    Ok(())
}

pub(super) fn describe_proxy(proxy: &ProxyDescription) -> String {
    let target = proxy.target.as_ref().map(|target| format!(" to {target}")).unwrap_or_default();
    let password = if proxy.has_password { ", with a password" } else { "" };
    format!("{}{target}{password}", proxy.address)
}
