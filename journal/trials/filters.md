# Trial of the measures against filters

A model that had not written them used real nodes in network namespaces, microsocks, obfs4proxy and Chromium, and read the code for paths around a proxy.
No real censor or router was tested.

## What held

| Tried | Result |
| --- | --- |
| A password with spaces at both ends, quotes, `\$%:@/#` and Cyrillic, saved with CRLF or a BOM | Connects |
| A password file that is empty, in UTF-16 or 256 bytes long; a wrong password; a dead proxy | Each is named. The file's errors say "passphrase". |
| A proxy on IPv6; a target that is a host name or IPv6 | Connects |
| A proxy as a host name, without a port, with `http://`, with a pasted password, or blank | Refused, without repeating the text |
| Packets from the node to the friend, which was also its name server, on IPv4 and IPv6, through all of the above, a download, `friend address`, a kill, port mapping and `friend remove` | 0 |
| The password in the sealed node's files, its command line and the output of the commands | Absent |
| The obfs4 commands, as the test extracts them from the manual | Connects |

A target that the proxy cannot resolve has no cause of its own.

## Three leaks

| Leak | Fix | Rejected |
| --- | --- | --- |
| `friend restore` dialed directly if the backup was older than the proxy. | The node refuses unless it has a proxy for that friend or for all, or is told `--direct`. The page asks, with no default. | A question in terminals only: `ssh box vesna friend restore` has none. Asking the friend, who knows of the proxy, needs a link. |
| A friend dialed until the proxy had connected, so for ever with a dead one. | The old connection is closed with a code that stops its dials. That is one more packet on a flow that was live. | A beacon: a friend that returns dials at once, before any beacon can reach it. |
| Found here: any new `friend address` for a friend with a proxy made *all* its stored addresses dialable. Typing its address on the local network sent packets to its public one. Typing a stored public address did nothing. | The typed address alone is dialed, until the node stops. | |

A review found that such an address was still dialed after the user had replaced or erased it. Each `friend address` now ends the dials to the others.

The second fix has a cost. After `proxy remove`, a friend that cannot be dialed stays silent until a beacon arrives or its user types an address. It shows `friend_has_proxy`, which says so.

**Inherent:** a friend that is offline when the proxy is set cannot be told, and dials when it returns. Its first packet already shows both addresses to whoever watches either line.
Suppressing the kernel's answer would hide nothing, and cannot be done by friend: a SYN has no token, friends share and change addresses, and a closed port answers with a reset. It is in the threat model.

## Builds

With `crab_nat`, `netdev`, `rcgen`, `tokio-rustls` and `jiff`, `.ci/audit` passes, and `build-exe` and `build-static` build their `unoptimized` profiles. Nothing needed a change.
