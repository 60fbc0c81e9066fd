# A confirmed friendship expired with its invite

## Found

An independent test of connections. The inviter was killed when the acceptor showed it online. A day later, it showed `invite_expired`, and the two
never connected.

## Cause

The inviter clears the expiry only at the acceptor's `Hello`, one delay after it has bound the key and sent the permanent secret. Expiry
unlinked the whole record. A failed second save left the same state.

## Fix

Expiry erases only the code's secret. A record with a bound key stays linked, and becomes established at its next connection.

Treating it as established at expiry was rejected: with mutual invites, the node could then drop the one link that works. If the acceptor
never got the secret, the record shows `no_response` until it is removed.

A restore dropped such a record as an open invite, and now keeps it.

Another relative: a failed save of new keys restored the whole earlier list of entries and verified friends, over any change made meanwhile.
It now does so only if nothing has changed. That race has no test.

## Test

`invites::redeemed_invite_connects_after_its_expiry` in `vesna-node`; before, the friend was `InviteExpired`.
In `vesna-link/tests/virtual_time`, `expiry_at_any_step_of_pairing_voids_the_code_and_keeps_a_confirmed_friendship` covers each step.
