# An always-on box

**Problem.** In the simulator's evening, the fetch rate goes from 4.1 / 1.0 to 7.8 / 2.0 Mbit/s (median / slowest 5%) if half of the mirrors stay on.
But there was no ARM build, the page's port was new at each start, a forward from another port got 403, and a service could get its
passphrase only from a file.

## The service

| Option | Outcome |
| --- | --- |
| A system unit with `User=` | It needs root, so neither `vesna wipe` nor the page's wipe could remove it. |
| `@reboot` in the crontab | No restart after a failure, and no `MemorySwapMax=0`. |
| **A user unit, with lingering** | Chosen. Without polkit, lingering needs one `sudo`, which the error names. |
| A Windows service or boot task | Not built: it needs an administrator, and Wine cannot test a boot. |

Removal deletes the files itself, so that it works without a manager. A wipe never calls `systemctl stop`, since the page's wipe runs in the
service's own process. Lingering stays on: other units may have come to depend on it, and turning it off could end that process too.

The first version found the unit only by the hash of the canonical path. After the data directory was moved behind a link, a wipe would have left it.

The tests use mocks of `systemctl` and `loginctl`. `systemd-analyze --user verify` (252) parsed a unit whose paths had spaces, quotes, `%`, `$` and `\`.
No real boot was tested.

## Authenticating the node

Another user can bind a stopped node's port, while a prompt or a tab waits for the passphrase.

| Option | Outcome |
| --- | --- |
| The lock on `api.json`, as before | It is checked before the user types. A tab cannot check it. |
| A challenge under the bearer token | Any client that still polls gives that token to whoever has the port. |
| A Unix socket for commands | It does nothing for the page, or for Windows. |
| **A challenge under a key that no client sends** | Chosen. A command sends the passphrase on the same connection, and opens no second one. A tab cannot choose its connection, so a gap of one round trip remains. |

Nothing in the page can help if the page itself came from the other user. The manual therefore says to open only an address from `vesna web`,
and to use `unlock` on a box with untrusted users. A host name for each run, `RANDOM.localhost`, would also keep out a service worker that such a page has
registered. It was not built, since browsers may resolve it to `::1`, which the node does not hold.

The `Host` check now takes any port. Its name is what defeats DNS rebinding, and `Origin` must still equal it, port included.

## The builds

Debian's `rustc-web` builds the standard library, as for Windows, and Zig supplies musl. Debian's cross compilers with a static glibc were not tried: on armv7
its `time_t` has 32 bits.

CI builds unoptimized programs. Under qemu they would hash 4 GiB for too long, so the native program indexes a sparse file of that size, and armv7 then offers it
and reads it across 2^31 and 2^32. `tests/static/run --large release` moves all of it, both ways. Under qemu on a loaded machine that ran at about
3 MB/s, and was stopped after armv7 had hashed the file and sent part of it, so it has not yet been run to its end. Instead, two armv7 `dist` programs
resumed a download of 2,217,483,648 bytes that x86-64 had brought to just below 2^31, and the result equalled the original.

The three unoptimized builds take 34 minutes of CPU on a loaded machine, against 11 for the one for Windows. The test takes under one.
