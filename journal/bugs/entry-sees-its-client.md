# An entry can see what its client does (a limit of the design)

**Found by** comparing the threat model with the promise that relays do not learn who is at either end.

**How it shows.** An entry is a relay. With modified software it sees which queries and circuits are its client's own. It reads a query by
guessing its words, as any relay can, and so knows the recording on a circuit. The first two friends become entries before they are verified.

**Cause.** Some friend has to carry the first hop, and the client link marks what it carries as the client's own. That mark is what keeps
all of it from the other friends.

**Tried.** A [stem](../stem.md) missed the target for searches. [Tunnels](../tunnels.md) hide the recording from a friend that only logs. A friend that also
sends messages broke them, and they route by a record of each search. [Entries](../entries.md) confine the exposure to friends whom the user chooses.

**Why it stays open.** A fix needs another protocol, and no tried design was better. None was attempted again.

**Test.** `known_issue_entry_learns_who_searches_for_what`, expected to fail.
