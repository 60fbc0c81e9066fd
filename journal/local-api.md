# The local API

## Problem

Three clients need the node: the command line, the page, and a test network that drives 1,000 nodes on one machine. The API
must admit only the node's owner, on a computer that may be shared or seized, and must cost next to nothing when idle: a whole
node has 25 MB and 1.5% of a core.

## Transport

| Option | Result |
| --- | --- |
| A Unix socket for commands, HTTP for the page | Not built. File permissions would authenticate for free, but there would be two servers, and named pipes on Windows. |
| HTTP with a thread for each connection | Not built. Each search and event stream would hold a thread that notices a closed client only at its next write. |
| HTTP on one single-threaded runtime | Chosen. |

Measured on a release build: an idle node has 3 threads, 9.0 MB of RSS and 0.7 MB of anonymous memory. The API thread had no
context switch in 5 idle seconds. `GET /api/status` on a kept-alive connection takes 0.43 ms, Python client included, and a page
at offset 90,000 of a library of 100,000 files takes 5.4 ms.

The first draft had JSON types of its own, and addressed downloads by hash. It was replaced before any code used it: the node's
types serialize directly, so each object has one definition, and one hash may be requested for two paths.

## Finding the node

`vesna run & vesna status` is a race, and a passphrase prompt can make start-up arbitrarily long. Polling for a "ready" file
needs a timeout that is both short (the node is not running) and long (it is starting). Instead, the port is bound and published
before the node starts, and early requests wait in the socket's backlog. The client polls for 1 s only, to cover process creation.

After a crash, `api.json` names a port that another user's program may have taken, and that program would receive the owner's
search text. A process ID in the file does not help, since IDs are reused. The node holds a shared lock on the file instead, and
clients ignore an unlocked one.

**Wrong guess:** that writing a small file at start-up always works. On a full disk, the node could not start, and so could not be
asked to cancel the download that had filled it. The file is now renamed to `api.spare` at exit and overwritten in place.

## The browser

| Option | Result |
| --- | --- |
| A cookie | Rejected: browsers send it to every port of `127.0.0.1`, so to other users' servers. |
| The token in the URL's fragment | The first draft. Rejected: the URL stays in the history, and is in the browser's arguments. |
| A single-use code in the fragment | Chosen. A `vesna:` link is stored beside the code, to keep the hash out of the history too. |

`<audio>` cannot send a header, so content has a second token that opens nothing else. Content types come from a short list
and not from a general table, which would serve a stranger's `.svg` as an image and `.m3u` as a playlist of outside URLs.

## Idle connections

With 1,050 idle connections, the released node held all of its 1,024 descriptors, and `vesna status` had no answer after 20 s. A timeout
alone only makes the other program reconnect, and a cap alone lets it lock the owner out. At 256 connections, those that have shown no token
are now closed after 200 ms. The same test leaves 48 descriptors, and `status` answers in 0.22 s.

## Locking

The page held the same token as the command line, so the node could not revoke it. Browsers now get a token of their own, which is
replaced together with the content token and the unused codes. A hidden tab sends no request and would go on playing, so the tabs of one
browser also tell each other.
