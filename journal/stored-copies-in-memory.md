# Stored copies in memory

## The problem

The goal is a mirror of 3 million files in 300 MB. Its list takes 200 to 265 MB, and the copies took 1,790 MB more: for each, a record of 112 bytes, its
texts, a hash table entry, and 4 bytes for each posting in vectors that double. Removing half of the copies renumbered all of them under the lock.

**The least for answering from memory** is about 120 bytes a copy, or 360 MB (calculated): the hash (32), the file's name (8), a lookup entry (8), the
size (4), the title (29), and one byte for each of an estimated 40 postings. So the goal cannot be met while a query is answered on the event loop.

| Option | Result |
| --- | --- |
| Texts and postings on disk | Not built. It needs an asynchronous answer to queries, and a second encrypted store that can disagree with the copies. It is the way to 300 MB. |
| The library's `SearchIndex`, compacted as a clone | Not built. The clone doubles the postings, and a salvage on a reader's thread would wait for it while it holds the index. |
| **Packed pages, and the library's `TermIndex` with coded postings** | Chosen. Nothing on disk changes. |

- A page has the records of 128 identifiers, at 48 bytes each, and their other fields in postcard's encoding. A removal compacts only its page.
- Directories, artists, albums and dates are interned. A name is in Windows-1251 if that has its characters, and a title that is part of it is a range.
- Postings are differences in blocks of 64 bytes, and a term of one file has no list. The library has both too; its gain was not measured.
- Identifiers are not renumbered. Removals sweep the terms in 1,024 parts, and a query's first match is drawn from the pages that have copies.

The changes were measured only together.

## Measurements

    COPY_COUNT=400000 COPY_DIRECTORY=/dev/shm/copies cargo test -p vesna-store --lib measure_copy_store -- --ignored --nocapture

That test is now `cargo bench -p vesna-store --bench copy_store`, which has only the public methods, and so always uses files.
Run it twice, since the first run writes the store. Without the directory, it fills only the index. A second thread sends a query every 2.5 ms.
These are single runs of a development build at a load average of 60 to 400 on 32 cores, so a wait includes the time for which the lock's holder had no core.

| | Before | Packed | With 1,024 parts and a read-write lock, as shipped |
| --- | --- | --- | --- |
| **400,000 files on tmpfs:** resident memory | 259 MB | 114 MB | 114 MB |
| Longest wait of a query during the load; a listing; the removal of 60% | 87; 78; 352 ms | 204; 49; 58 ms | 101; 0.8; 24 ms |
| CPU time of the longest removal | | | 8 ms |
| **3 million in the index alone:** resident memory | 1,792 MB | 625 MB | Not run |
| Median and 99th percentile of an idle query | 85, 382 µs | 136, 754 µs | |
| Longest wait during the load; the removal of 60% | 152 ms; 3.7 s | 132 ms; 143 ms | |

**A wrong guess:** that 64 parts and a mutex were enough. Beside a listing, which only reads, the median query waited 30 ms.

## What remains

- A whole mirror needs about 0.9 GB: the index's 625 MB and the list (added, not measured together).
- A bound of 50 ms is not shown. The waits during a load did not change, and were not separated from the machine's load. The longest sweep rewrites the postings of
  a term that every file has, which is up to 60 ms at 3 million (extrapolated from 8 ms).
- A start derives every copy's terms on one thread. That took about 15 minutes of CPU time for 3 million in this build, with the generation of the names.
