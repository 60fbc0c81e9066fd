# A stopped node owns nothing, and the wipe waits for nothing

## The problem

The data directory's lock lived as long as any clone of the directory. A preview, an export or a catalog's command had one on a detached thread, so the lock could outlast the node. The wipe, a restore
and a new passphrase all stop the node and then take that lock. The wipe also shared four threads, a mutex and 1,024 connections with ordinary requests.

## Options

| Option | Result |
| --- | --- |
| Cancel each known owner, and wait until the last clone is dropped | Rejected. Any owner that is overlooked, or that waits for a client or a disk, turns a failed wipe into a stop that never ends. |
| Give every long command a weak reference | Rejected. It must be upgraded for each long call, so the race only becomes shorter. |
| Join the procedures, and then close the directory whoever has a clone | Chosen. It holds for owners that nobody has thought of. |

`Lifetime` has the order: the loop ends, the procedures get 5 s, and the directory is closed. Closing waits for a running commit, and makes every later write of a document or the database fail. A straggler could still write a
tree, a shard or a copy, which are named by their content and verified when read. Previews write nothing, so they are cancelled and not joined.

The page's wipe waits 3 s for that, and then releases the lock itself, since the wipe's mark already keeps the node from saving. The process exits without joining the node.

## Connections

A limit for each kind of long request would miss the next kind. So the limit is on connections, and the last 64 carry only the routes of `URGENT_ROUTES`.

## The library's threads

A withdrawal reads the collections first, on the one thread of the queries. A wait for a scan, the planning of a preview and that of an export ran there too, and have moved. The withdrawal of a missing file now runs on the thread of the other withdrawals.
