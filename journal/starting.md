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
