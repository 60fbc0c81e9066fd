//! The settings of a node.

use std::net::{Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::address_text::{parse_advertised_address, parse_proxy_address};
use crate::error::check_path;
use crate::error::friends::FriendError;

/// The port of [`Config::new`].
pub const DEFAULT_PORT: u16 = 47_474;

/// The settings of a node. The caller stores them; all but `listen` can change while it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// The address of the UDP socket and of the TCP listener. `[::]` accepts IPv4 too.
    pub listen: SocketAddr,
    /// Addresses that invites name before the detected ones: `host`, `host:port` or `[ipv6]:port`.
    /// The default port is the socket's.
    pub advertised_addresses: Vec<String>,
    /// Where downloads without an output path are saved. Created when first needed.
    pub download_directory: PathBuf,
    /// The limit on all sent traffic, in kbit/s.
    pub upload_limit_kbit: Option<u64>,
    /// The limit on all received traffic, in kbit/s.
    pub download_limit_kbit: Option<u64>,
    /// The limit on all traffic of a calendar month, in both directions together. Zero is none.
    #[serde(default, rename = "monthly_quota_gb", with = "crate::gigabytes")]
    pub monthly_quota_bytes: u64,
    /// Whether the node passes on the searches and downloads of others. If not, it cannot be a
    /// friend's entry. Turn it off on a metered line. See `journal/metered-lines.md`.
    pub relay: bool,
    /// Whether a completed download is offered by hash for 20 to 60 minutes.
    ///
    /// It spreads the load of a popular recording that no catalog lists. It is off by default
    /// because any friend can confirm what a node serves. Turn it on for a mirror, which takes that
    /// risk anyway. See `journal/deposits.md`.
    pub share_downloads: bool,
    /// The disk space for copies of other users' files. Zero, the default, is no mirror.
    #[serde(rename = "mirror_quota_gb", with = "crate::gigabytes")]
    pub mirror_quota_bytes: u64,
    /// Whether to ask the home router, by PCP, NAT-PMP or UPnP, to forward the port.
    ///
    /// It lets a friend behind a symmetric NAT connect. It is off by default because it announces
    /// the port to the local network and leaves an entry in the router. Turn it on when a friend
    /// does not connect. See `journal/nat-traversal.md`.
    pub port_mapping: bool,
    /// Whether to look for friends on the local network, by broadcast.
    ///
    /// It reconnects friends whose addresses have changed while there is no internet. It is off by
    /// default because it shows the neighbours that Vesna runs. Turn it on during a shutdown. See
    /// `journal/shutdown.md`.
    #[serde(default)]
    pub lan_discovery: bool,
    /// The SOCKS5 proxy through which all friends are dialed, as `IP:port`, or empty for none.
    ///
    /// It reaches friends from a network that blocks their addresses. It is off by default because
    /// it needs a proxy and rules out UDP. See `journal/tcp-transport.md`.
    #[serde(default)]
    pub proxy: String,
    /// The language of the web page, such as `ru`, or empty for the browser's.
    #[serde(default)]
    pub language: String,
}

impl Config {
    /// Fails if a value is invalid, by itself or with another one.
    pub fn check_values(&self) -> Result<(), Error> {
        check_path(&self.download_directory, "download directory")?;
        if self.lan_discovery && !self.proxy.trim().is_empty() {
            return Err(FriendError::DiscoveryWithProxy.into());
        }
        parse_proxy_address(&self.proxy)?;
        let mut texts = self.advertised_addresses.iter();
        texts.try_for_each(|text| parse_advertised_address(text, DEFAULT_PORT).map(drop))
    }

    /// Returns the default settings.
    pub fn new(download_directory: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv6Addr::UNSPECIFIED, DEFAULT_PORT).into(),
            advertised_addresses: Vec::new(),
            download_directory: download_directory.into(),
            upload_limit_kbit: None,
            download_limit_kbit: None,
            monthly_quota_bytes: 0,
            relay: true,
            share_downloads: false,
            mirror_quota_bytes: 0,
            port_mapping: false,
            lan_discovery: false,
            proxy: String::new(),
            language: String::new(),
        }
    }
}
