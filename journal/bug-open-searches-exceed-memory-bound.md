# Many open searches exceeded the memory bound

**Found by** [the checker](history-checker.md), and again with a script that opens searches through the API and does not read them.

**How it shows.** With 1,000 shared files that all match, about 370 open searches take a node's heap beyond its bound of 50.75 MB. The API's
1,024 connections limit that. Other users cannot cause it. Two related figures stay too: 54.8 MB against 52.6 at four times the peak with 30%
broad searches, which was not measured again, and up to 138 MB against a target of 100 when 100,000 shared files are moved at once.

**Cause.** Each open search keeps its results and its connection's buffers, about 130 kB here, and only their numbers are limited.

**Fix.** By heaptrack, results were 78 of the 101 MB of 900 searches. All searches now share a budget of 12,000 results, own files and hits
alike. Suspended searches give way first. Beyond that, a search lists 8 files, and ends as `incomplete` if it has found more. A lower limit
on searches would refuse those that the test network's flooder and overload presets issue.

**Cost.** Three simultaneous searches of 5,000 files are no longer all whole, and an older one may no longer be continued.

**Related.** The tag parser [can panic](library-index.md#the-tag-parser-can-panic) on a damaged file, which is caught. A failed allocation
in it could not be caught. No file that causes one is known, so it has no test.

**Test.** `many_open_searches_stay_within_the_memory_bound`, a known issue before.
