# Downloads from a slow holder kept every circuit (partly fixed)

## Found by

An independent test of routes and transfers.

## Symptom

With 100 downloads from one slow holder, a new one from an idle, fast holder stayed `queued` for more than 75 s.

## Cause

A node's circuits are limited, the oldest downloads get them first, and none ever gave way. The limit on starting downloads had the same
order.

## Fix

Queued downloads get turns, in which they may exceed both limits (`download/turns.rs`), and the newest download that is not fast then gives
way. Those with a source and those without have separate turns.

Rotating all circuits was rejected: every file would finish only at the very end.

A large batch from one holder still waits for that holder: one of its queued files gets a turn each second, so with more than about 30 of
them, some go 30 s without a byte.

## Cost

While downloads are queued, up to 12 more circuits, and one window of chunks in flight is wasted each second.

## Test

`downloads_from_a_slow_holder_do_not_block_one_from_a_fast_holder`, in which no chunk arrived within 15 s.
`known_issue_large_batch_from_one_holder_stalls_without_a_break` shows what remains.
