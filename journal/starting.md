# Starting without a terminal

## Problem

Most volunteers use Windows and never open a terminal, but `init` and `run` asked for the passphrase in one.

## Options

| Option | Verdict |
| --- | --- |
| A second executable for the Windows GUI subsystem | Two files to distribute, or one that prints nothing in a terminal. |
| Keep the console window open | Closing it kills the node. |
| Create an unencrypted identity, and offer a passphrase later | The keys would be on disk in the clear first, and a later start still needs a prompt. |
| One executable that starts itself detached, and serves the page before the node exists | Chosen. A console window flashes briefly. The same page shows why a node cannot start. |

## Wine

`run` had failed with error 10045. quinn-udp reads `IPV6_V6ONLY` on every socket, which Wine refuses for IPv4 ones; the default
address `[::]` works. Wine 8 also lacks `ProcessPrng`, so the test supplies it. Nothing has run on real Windows, whose 15.6 ms timer
may cost the pacer some throughput.

## Locking, recovery and damaged settings

Each of these faults accepted an input and silently did something else.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| After Lock, a click on the icon opened the page again | Stop the node and drop its key. That is what Stop does, and it takes the user's friends offline. | The node runs on, and a browser's token opens only the unlock screen. The token in `api.json` still works, and the page says so. |
| A second set-up tab got success for any request | Refuse every request once the node runs. Two unlock tabs are harmless. | A repeated request succeeds only if it would have started this node. The same check serves Lock. |
| An empty `config.toml` dropped the proxy | Require every setting. Files of 0.1.0 and hand-written ones are partial. Refusing only an empty file misses a truncated one. | Refuse an empty file, and keep an empty marker while a proxy is set. |
| An unticked checkbox waited for an off-screen Save | A sticky button, which can still be missed | Save each field on its own. A refused checkbox returns to its true state. |
| Snap browsers cannot read hidden directories | The address as an argument, which other users can read. Binding the code to the peer's user ID needs `/proc/net/tcp`. | An owner-only file in the home directory, deleted at the login. It has not been tried in a real Snap. |
| The login entry named a path that an upgrade removed | | Keep the path by which the program was invoked, without resolving links, and rewrite an enabled entry at every start. |
