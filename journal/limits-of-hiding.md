# What a proxy, a lock and a passphrase still do not hide

Each open limit was examined again. *No fix* means that the argument beside it rules one out. *Not built* means that a fix may exist, and that nobody has tried it.

| Limit | Verdict | Why |
| --- | --- | --- |
| A friend that was offline dials directly once a proxy is set | Shortened; no fix for the first dials | [The bug](bugs/friend-that-missed-a-proxy-dials-directly.md) |
| An invite names the address behind a VPN | Fixed after a boot; no fix for the rest | [The bug](bugs/invite-after-a-boot-names-the-address-behind-a-vpn.md) |
| A phone and a second node together show what the owner's node serves | No fix that keeps the entry ignorant | The phone's node must either miss a file that only it serves, which the second node finds, or answer it. An answer through the network shows the entry that its client is the holder. One from the disk differs in time, and works while the network is cut. |
| A plain feed shows its token, titles and audio | No fix | The app speaks only plain HTTP, and sends its stored address to whoever has that IP address. The node takes no part in that request. |
| Another user of a box shows a false page on a stopped node's port | No fix in the node | A browser identifies a plain HTTP origin by its port alone, and a process that has stopped holds none. A socket unit of the system's manager could hold it, but needs root to install and to wipe. The token that an open page sends has ended with its node. |
| A disk without a passphrase shows a friend's last connection | [Two attempts failed](bugs/friend-record-has-last-connection-time.md) | |
| Such a disk can be tested for a withdrawn file | No fix | The node must recognize that file to keep it unoffered, with nothing but the disk. Whoever has the disk can run the same test. |
| Such a disk names former custodians and deleted files | Not built | The node needs both to send the withdrawals that a former custodian lacks. |
| An old passphrase and an old copy open later data | [Not built](bugs/old-passphrase-opens-later-data.md) | That copy also has the identity and the friendships' secrets. |
| Firefox keeps played audio in a temporary file, and a tab keeps titles in memory | No fix in the node | A page controls neither the browser's media cache nor its heap. |
| The service's log shows when Vesna ran | No fix in the node | The system's manager writes those lines itself. |
| Keys reach swap, and `ring` does not zero its copies | Not built | Locking pages needs `unsafe` code and a higher limit than users have, and hibernation writes locked pages too. |
| A stopped node keeps 22 minutes of route keys | Not built | Routes must survive a restart, and nothing runs to erase the keys. A passphrase encrypts them. |
| A seized secret decrypts recorded beacons, and UDP's key exchange is not post-quantum | Not built | Both need a change of the wire: a ratchet that survives restores, and a handshake of several packets. |
