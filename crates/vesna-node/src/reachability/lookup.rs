//! Resolves friends' host names without showing them to a network that must not see them.

use std::fs;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use vesna_link::Address;

use crate::interfaces::bypasses_listen_address;

const HOSTS_PATH: &str =
    if cfg!(windows) { r"C:\Windows\System32\drivers\etc\hosts" } else { "/etc/hosts" };

/// Returns the addresses of `host` for a socket that is bound to `listen`. This blocks.
pub(super) fn resolve_host(host: &str, port: u16, listen: SocketAddr) -> Vec<SocketAddr> {
    if Address::Host(host.to_owned(), port).is_onion() {
        Vec::new()
    } else if listen.ip().is_loopback() {
        // Nothing may leave this machine, and the system's resolver cannot be kept from DNS.
        let ips = find_host_ips(&fs::read_to_string(HOSTS_PATH).unwrap_or_default(), host);
        ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect()
    } else if bypasses_listen_address(listen) {
        Vec::new()
    } else {
        (host, port).to_socket_addrs().into_iter().flatten().collect()
    }
}

/// Returns the addresses of `host` in the text of a hosts file.
fn find_host_ips(hosts: &str, host: &str) -> Vec<IpAddr> {
    let parse_line = |line: &str| {
        let mut fields = line.split('#').next()?.split_whitespace();
        let ip = fields.next()?.parse().ok()?;
        fields.any(|name| name.eq_ignore_ascii_case(host)).then_some(ip)
    };
    ["127.0.0.1 localhost"].into_iter().chain(hosts.lines()).filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_file_has_aliases_and_comments() {
        let hosts =
            "127.0.0.2\ta B.example # c\n#127.0.0.3 b.example\n\n::1 b.example\nx b.example";
        let ips = find_host_ips(hosts, "b.example");
        assert_eq!(ips, ["127.0.0.2", "::1"].map(|ip| ip.parse::<IpAddr>().unwrap()));
        assert!(find_host_ips(hosts, "c").is_empty());
    }
}
