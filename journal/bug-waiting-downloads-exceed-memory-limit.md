# Thousands of downloads exceeded the bound on memory

## Found by

Independent tests of transfers and of clients' histories.

## Symptom

With 10,000 waiting downloads a node used 56 MB, and with one `get --search` of 4,900 files 76 MB, against a bound of 50.

## Cause

By heaptrack, for 10,000: a half-empty tree of requests had 7.8 MB, the copy of them for a save 7.4, the protocol's downloads 5.3, and the
encoded document 6.5. Each queued download also had room for four sources.

## Fix

The list and its snapshot share the requests, the trees hold pointers, and the lists of sources and circuits have no spare room. 10,000
waiting downloads now take 24.5 MB of anonymous memory, and 46.0 MB in all.

Still open, with about 21 MB of the binary to add: 20,000 take 44 to 48 MB, of which a save takes 13. The `get --search` takes 40 to 45 MB,
and 64.0 MB in all. Of that, whole lists in the API's replies and queued events are 12 MB, and the allocator keeps about 9 MB that are free.
With one arena, or a fixed threshold for `mmap`, it still took 31 MB, so no single change closes it. Replies and saves would have to be
streamed.

## Cost

One allocation for each change of a request.

## Test

`ten_thousand_waiting_downloads_stay_within_the_memory_bound`, which measured 33.6 MB on fb2d487 against its limit of 30.
`known_issue_twenty_thousand_waiting_downloads_exceed_the_memory_bound` and
`known_issue_one_request_for_thousands_of_downloads_exceeds_the_memory_bound` show the rest.
