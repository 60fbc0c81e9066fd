# A holder missed searches while its entry changed

## Found

An independent test of the core. The active one of a holder's two entries was killed as a search started, and the list was `complete` and
empty. And when a holder's chosen entry replaced its fallback, the searches of about one second lacked its files.

## Cause

A holder hears queries only from its active entry, and replaces a dead one after the link's timeout of 5 s. An empty search was repeated
after 4.5 s, so both queries went to the dead entry. At a change from a fallback, a query that the new entry has not announced is not
answered either.

## Fix

The repetition follows after 5.5 s. Cost: its results come a second later, and have 4.5 s instead of 5.5 s before the search ends. The
highest p95 latency in `docs/internals/scale.md` is 4.0 s.

What stays open: a search that another holder answers is not repeated, so it lacks this holder's files in both cases. In the simulator, the
change from a fallback takes 0.6 s. A link that takes longer to time out also outlasts the repetition.

- Answering through two entries at once would show both what the holder has.
- Answering through the fallback after the chosen entry is online would show it more than the user has allowed. The new entry cannot carry
  those hits, since a query's route leads back through the friend that brought it.
- An entry that replayed recent queries to a new client would need a history of searches, which relays must not keep.
- The searcher has no sign of the loss, as `bug-search-lost-at-entry-restart.md` shows.

## Test

In the simulator's `completeness.rs`, `repetition_reaches_a_holder_whose_active_entry_was_killed`. Before, the search found nothing.
`known_issue_holder_whose_active_entry_is_killed_misses_a_search` and `known_issue_holder_whose_entry_returns_misses_a_search` show the rest.

## The later fix

[A second query confirms every list](../confirming-a-search.md). The tests are `holder_is_found_whenever_its_active_entry_is_killed` and
`holder_is_found_whenever_its_chosen_entry_replaces_its_fallback`.
