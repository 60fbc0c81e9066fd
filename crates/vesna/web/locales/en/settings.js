export const SETTINGS = {
  "settings.directory": "Download folder",
  "settings.browse": "Browse",
  "settings.choose": "Choose this folder",
  "settings.share": "Share what I download",
  "settings.shareHint":
    "For 20 to 60 minutes after a download, people who have its link can get it from you. A friend with a modified program can then confirm that you downloaded it.",
  "settings.uploadLimit": "Upload limit, Mbit/s",
  "settings.downloadLimit": "Download limit, Mbit/s",
  "settings.noLimit": "No limit",
  "settings.limitHint":
    "The limits cover all of Vesna’s traffic, including what it passes on for others. A low upload limit slows your own searches too.",
  "settings.portMapping": "Open a port on my router (UPnP, PCP, NAT-PMP)",
  "settings.portMappingHint":
    "Try this when a friend cannot connect. It leaves an entry in the router that others on your local network can see.",
  "settings.mapping.pending": "Waiting for the router.",
  "settings.tcpPortTaken":
    "Another program uses TCP port {port}, so friends cannot reach you over TCP. Close it, and restart Vesna.",
  "settings.mapping.udpOnly":
    "The router has opened the port for UDP only. Friends whose network blocks UDP cannot reach you.",
  "settings.mapping.mapped": "The router has opened the port.",
  "settings.mapping.failed":
    "The router did not open the port. Turn on UPnP, PCP or NAT-PMP in its settings.",
  "settings.address": "My address for invites",
  "settings.automatic": "Automatic",
  "settings.addressHint":
    "A host name, or the public IP address on your router’s status page. Needed only if your first friend cannot connect, or if you have forwarded a port yourself.",
  "settings.addresses": "New invites contain: {addresses}.",
  "settings.proxy": "SOCKS5 proxy",
  "settings.noProxy": "None",
  "settings.proxyHint":
    "For a network that blocks your friends’ addresses, such as 127.0.0.1:1080. You then reach only friends with an open port, and the proxy sees their addresses.",
  "settings.save": "Save",
  "settings.saved": "Settings saved.",
  "settings.about": "Vesna {version} · port {port}",

  "traffic.title": "Traffic",
  "traffic.graph": "Traffic in the last 2 minutes",
  "traffic.received": "In",
  "traffic.sent": "Out",
  "traffic.totals":
    "Since Vesna started: {received} in, {sent} out. This includes searches and downloads that you pass on for others.",

  "privacy.title": "What is protected",
  "privacy.ends":
    "Nobody is told who searches, who downloads or who has a file. The other end does not see your address, but whoever reads your invite does, and a friend’s own friends can sometimes find it out. The words of a search are not secret.",
  "privacy.friends":
    "Your friends know your IP address and when you are online. An entry friend who runs a modified program can also see what you search for, download and share. Choose entries whom you trust with that. With such a program, any friend can confirm that this computer sends a given recording, or downloads one from them.",
  "privacy.seizure":
    "Whoever takes this computer finds your recordings, but no search history and no record of what you passed on. A passphrase protects your friends and unfinished downloads while Vesna is stopped.",
  "privacy.limits":
    "Vesna does not protect you from someone who watches many connections at once, or from several friends who work together. It has had no outside audit.",
  "privacy.lock": "Lock this page",
  "privacy.lockHint":
    "Locks every tab. If you have a passphrase, the page then asks for it, and commands and scripts are refused until you enter it. Vesna keeps running with its keys in memory, so if you expect a search, stop it.",

  "error.ambiguous_number":
    "This number can be read in two ways. Write 1500 without a comma, or 1.5 with a point.",
  "error.invalid_limit": "A limit must be a number, such as 2 or 0.5, or empty.",
  "error.invalid_proxy":
    "A SOCKS5 proxy is an IP address with a port, such as 127.0.0.1:1080. A user name and a password have fields of their own.",
  "error.invalid_proxy_credentials":
    "Enter both the proxy’s user and its password, of at most {max_length} bytes each.",
  "error.invalid_proxy_target": "A bridge address needs a port, as in 192.0.2.7:8443.",
  "error.invalid_address":
    "“{address}” is not a host name or an IP address, with or without a port.",
  "settings.quota": "Monthly traffic quota, GB",
  "settings.quotaHint":
    "For a metered line. At half of it, Vesna stops passing on other people’s traffic. At all of it, Vesna disconnects until the 1st of the month.",
  "settings.relay": "Pass on other people’s searches and downloads",
  "settings.relayHint":
    "The network consists of this. Turn it off only on a metered line: friends then cannot use you as their entry.",
  "quota.used": "This month: {size}.",
  "quota.relaying_stopped": "Half of the quota is used, so nothing is passed on for others.",
  "quota.exhausted": "This month’s traffic quota is used up, so Vesna is disconnected.",
};
