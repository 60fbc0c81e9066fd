# A common limit on results cut concurrent searches short

**Found by** an independent test of 64286fb. No release had the bug.

**How it showed.** Of six concurrent searches for 2,600 files each, two got status 404 right after `can_continue: true`, and four ended short.

**Cause.** All searches shared a limit of 12,000 results. At that limit, a search between two of its pages was dropped like an abandoned
one, and running searches discarded hits.

**Fix.** The common limit is removed. Each search has only its own limit again.

**Cost.** [Many open searches exceed the memory bound](open-searches-exceed-memory-bound.md) again.

**Test.** `search::concurrent_long_searches_do_not_truncate_each_other`. With the limit, its six lists had 1,807 to 2,595 of 2,600 files.
Two smaller tests could not fail: searches for own files meet their limit of 200 a second first, and searches of 900 remote files, started
in turn, end before they hold 12,000 results together.
