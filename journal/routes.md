# Routes: what we added to the basic construction

The construction is a stack of fixed length, with one AES block and one counter-mode pass per layer.
Property tests confirm that a route works exactly when its layers fit into 32 slots, and fails
exactly when a used byte is altered. Nothing was ever misrouted in them.

## Binding a route to its subject

A ticket opens a file at a source, and a route leads to a source. A friend with hits for two files
could present the ticket of one on the route of the other, and learn whether they share a holder,
however far away. So the innermost bytes end in a 16-bit keyed tag over the file, query or circuit
that the route was issued for. There is room for no more: of the 10 bytes, 2 are the issue time and
6 must be fresh. An attack now takes about 30,000 opens per pair of files.

## Virtual hops on the way back

Pushing `k` layers onto a reverse route and popping them again only replaces its last `k` slots with
random bytes. An endpoint therefore does just that. It really pushes the layers of its *own* route,
since a friend can test which slots matter by altering them.

## One clock

Keys, tickets and routes age by uptime that is stored with the keys. A wall clock could erase a key
early, and a monotonic one restarts at zero. After a crash the clock resumes up to 4 minutes in the
past, so an endpoint accepts issue times from the near future.

The price: a machine that is switched off keeps the keys of its last 22 minutes until it runs again.
The passphrase protects them.

## Rejected

- **An index of the key in the layer.** It would save trying up to three keys, which is one AES block
  each, and would show each relay's rotation phase.
- **A limit of three live keys.** Forced rotations would then break young routes. The limit is 64, and
  a rotation beyond it is refused.
