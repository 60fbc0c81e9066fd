# Upgrading links one at a time

## Problem

Version 1 had one version byte, in front of the handshake, and closed a link on any unknown signal. With 10% of the nodes upgraded,
39% of those with nine friends would have had no link, so nobody could upgrade first.

## Options

| Option | Verdict |
| --- | --- |
| Dial once in each version | Doubles the dials for ever, and an observer of the line could force the older one by dropping the newer. |
| ALPN | Inside the seal but not encrypted by TLS, and a mismatch does not say which end is older. |
| A range in `Hello` | Chosen. It is authenticated, and a close code tells both ends who must upgrade. |

Feature bits were left out: an option in `Hello` does the same once a feature needs one.

Version 2 keeps the seal's key and its first byte from version 1. That alone lets it recognize an old friend's dials. Checked with
the 0.1.0 binary: the new node reports `friend_outdated`, the old one "invalid data", and after both upgrade they connect with
the same safety number.
