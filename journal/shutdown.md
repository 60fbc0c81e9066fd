# A shutdown: addresses, discovery and the USB stick

## The problem

Three friends moved to one LAN without an uplink, and after 4 minutes 0 of 2 links were up. A beacon needs a link to travel on, and an address could not
be typed in. On a stick, a signed collection was only MP3 files: the receiver could not verify it, and fetched all 38 MB again once a holder appeared.

## Discovery

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The message | The existing sealed beacon, 20 in each datagram, padded with random bytes | mDNS names the program. One datagram for each friend shows how many are offline. |
| The port | A fixed one, 47475, open only during a run | Each friend's own port needs no second socket, but a socket that is bound to one address gets no broadcast, and the neighbours would see the friends' ports. |
| A beacon that a neighbour copies from the flood | Ignored unless all its addresses are in the subnet, and its serial stays unused | The first design dialed the addresses that matched. The serial would then be spent, and the real beacon taken for a replay. |
| Which network | Subnet and router's hardware address, sealed in the list of friends | In `config.toml` it would locate a user who has a passphrase. In a table outside the backup, a restore would take any network for the first. |
| A request on another network | Refused; `--enable` moves the setting | Moving it silently would make "only where it was turned on" meaningless. |

A LAN's beacon causes only a dial, and no flooded answer, so nothing new reaches the mesh. A neighbour can jam discovery, as it can the links.
A typed address is added to those of the invite, since those work again when the internet returns.

## The stick

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The format | Plain files and one manifest | One archive cannot be played, and FAT32 ends at 4 GiB. |
| Finding a file | By size and hash | Stored names need checks against traversal, and break when a system changes case, code page or normalization. |
| Into the downloads | Verify all, then an ordinary request whose content the store takes from the stick | Staging into partial downloads reads the stick once and not twice, but has to stop running transfers and clean up after a refusal. |
| A newer edition without an entry | It takes over the directory, and stays unverified until a lookup | A download waits for that lookup, which in a shutdown is for ever. The files of the earlier edition are only moved. |
| Updating a stick | It deletes nothing, and names the files that are left over | Deleting retracted files may delete the last copy. |
| When the manifest is written | First in a new directory, last in an old one | Always last: an unplugged stick then has no export, and no missing file to name. Always first: an interrupted update destroys a valid export. |
| Which local files | Only those in the collection's own directories | Any file with a listed hash would let a list's author have a private file put on the stick. |
| Which link is shown | A followed one or a known publisher's, before the stick's own | Anyone can redirect a key to the publisher's, and later away from it. |

One run of a debug build on tmpfs, on a busy machine: 500 MB in 10 files are exported in 0.5 s and imported in 0.6 s, and `cp` takes 0.35 s. 3,000 files of 2 kB take
0.2 s and 4.9 s, and 10,000 take 0.5 s and 20 s. So small files cost an import 2 ms each, in the path that saves any download. No real stick was timed.
[The trial](trials/shutdown.md#the-import-of-small-files) has halved that.
