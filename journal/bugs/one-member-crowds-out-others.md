# One member can crowd out others (a limit of the design)

**Found by** reviews of [circuits](../circuit-leaks.md#what-remains) and of [overload](../search-overload.md#what-remains).

**How it shows.** A member with many downloads gets as many shares of a holder's uplink. One with a few cores outbids all honest proof of work,
60,000 offers a second silence an entry on 0.5 Mbit/s, and a flooder slows each mirror to one file in 10 minutes.

**Cause.** A holder must not know who downloads, so it can divide its line only among downloads.

**Tried.** Each link has an allowance for queries, and a ticket at most four circuits. Those stop a flooder with ordinary means.

**Why it stays open.** A division among members needs an identity, or state for circuits at relays. The design forbids both.

**Test.** `known_issue_one_member_takes_most_of_a_holders_uplink`, expected to fail: beside one member's 20 downloads, another gets 1.1 MB in a
minute instead of 11.3. The floods have no such test.
