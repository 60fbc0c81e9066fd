# A stable link's request moved to an older edition (ended in 0.3.0)

**Found by** an independent test of [the fix for a stable link beside a hash link](stable-link-waits-beside-a-hash-link.md), which had
widened it.

**Symptom.** A request waited for edition 2, whose publisher went offline, while another node shared edition 1. `get` succeeded with edition
1, and the new episode was never fetched.

**Cause.** The request took the newest edition that was online, and had no serial to compare it with. A repeated `get` and a selection on
the page did the same.

**Fix.** A waiting request stores the serials of its edition and of the redirects that led to it, and takes no edition that ranks lower.

**Cost.** The list of downloads has a new optional field, `edition_rank`. A request waits until it is cancelled if the newer edition never
returns. An independent test showed that this includes a lost edition that was signed with a clock ahead, whose serial exceeds those of
later ones; `download cancel` and another `get` end that wait. No rank is known for a request that an earlier version has stored, or for a selection on the page more than 10 minutes after its
lookup.

**Test.** `replacement::neither_a_lookup_nor_a_repetition_moves_a_request_to_an_older_edition` and
`edition_replacement::selection_from_a_shown_edition_does_not_move_to_an_older_one`.
`known_issue_request_without_a_rank_moves_to_an_older_edition` and `known_issue_request_waits_for_a_lost_edition_with_a_future_serial`
show what is open.
