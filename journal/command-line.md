# The command line

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| The default port | Random in 10000..32768, stored by `init` | A fixed port names the protocol that the packet masking hides, and a second node on the machine collides. An ephemeral one may be taken after a reboot. |
| `friend accept` | Waits up to 12 s for the link; succeeds either way | Returning at once makes the next `search` find nothing. Failing is wrong when the inviter is only offline: the friend is stored and will connect. |
| Ctrl-C in `get` | The download goes on | Pausing surprises a user whose page shows the same download. |
| Unsafe characters | Replaced in text, escaped in JSON, in one module | JSON's own escaping lets C1 controls and bidirectional overrides through. |
| The systemd unit | A user unit | A system account cannot read its owner's shares, or write to `get --output`. |
| Settings | `toml_edit`, changed values only | Serializing the whole file loses the user's comments. |
| The demo's cleanup | Each child owns its directory, and exits when its stdin closes | A signal handler in the parent misses SIGKILL. `PR_SET_PDEATHSIG` is Linux only. |

## What trying it changed

- `get` on a node without friends waited forever. It now fails at once, and the download stays queued.
- `share add /` indexed the whole computer. It is now refused, and sharing the home directory prints a warning.
- `init` stored the default download directory as an absolute path, so a moved data directory kept writing to the old one.
- `init` on an existing identity asked for a passphrase twice before it failed.
- Of 25 variants of `config.toml` as editors and chats mangle it, 19 were read correctly, 5 that are not valid were rejected with
  their line, and the empty file gave the defaults.

## Timings

Release build, AMD EPYC with a load average of 15 on 32 cores, data in tmpfs (so flushes are free). Medians of 5 to 30 runs with
`hyperfine -N`; a figure marked * is one run.

| Command | Empty node | 100,001 small files |
| --- | --- | --- |
| `init`; with a passphrase | 4.6 ms; 219 ms | |
| `run`, until `status` answers | | 258 ms* |
| `status` | 4.6 ms | 5.4 ms |
| `friend list`, `friend invite`, `rotate-key`, `web` | 3.3 to 5.2 ms | |
| `share add`; again | 5.2 ms for 1 file; 0.6 s* for 2 GB | 1.7 s*; 358 ms |
| `share files` | 5.3 ms | 1.2 s |
| `download list`, 500 downloads | | 7.8 ms |
| `wipe` | | 90 ms* |

`get` of an unknown hash fails after 24 s*. A 2 GB file crossed 8 new nodes on loopback in 68 s*, `b3sum` agreed, and the peak RSS
was 15 MB at the downloader, 21 MB at a relay and 22 MB at the source.

From nothing to a 5 MB recording fetched through a friend, as an unprivileged user: 26 s with the package, and 22 s after a
`cargo install` of 66 s on 8 cores.
