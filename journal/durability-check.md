# An independent check of the promises about stored data

A model that had written none of the product listed these promises from the brief and the manual, and then wrote [`tests/faults`](../tests/faults/run).
It read the product's code only to learn the URLs of feeds, to explain findings and to plant bugs.

    sudo tests/faults/run SEED 300

## Method

21 real nodes run in one network namespace: a ring of four relays, three publishers, two depositors with their custodians, a maintainer with two mirrors, and
listeners. About a third have a passphrase. Each has its own ext4 image, mounted with `commit=600,noauto_da_alloc`. A power loss kills the node and its commands, and shuts that
file system down without flushing its journal.

Seeded users run commands concurrently, while two nodes search and fetch all recordings that were ever created, offered or not. A tenth of the commands are
interrupted by a crash, and 15% are followed by one directly after their reply. Three more threads kill, pause, isolate and cut the power of any node. Users return to old
disk images, and restore backups on empty disks. At the end, all nodes lose power, and every recording that must be available is fetched.

The driver records each request and reply. `check.py` gives each recording, device and setting a set of possible states. A command without a successful reply only adds to that set,
so a reply violates a rule only if no possible state allows it. The seed fixes each user's random choices, but not their timing, so a run cannot be replayed exactly.

## Promises

The cases are those of the 14 completed runs from seed 5 on. None was violated. A recording counts once for each list or probe that could have shown it wrongly.

| Promise | Rules, with their cases |
| --- | --- |
| A stream has only verified bytes, also if the stored download is damaged, and never ends early as a success. | `VerifiedStream` 818, `NoSilentEnd` 511 |
| A revoked phone or feed gets nothing, on an open connection, after a crash or after a restore. A paired one keeps its access. | `Revoked` 28,548, `Granted` 13,423 |
| Nothing pending, edited or renamed is served, with or without `--auto`. What was accepted stays offered. | `NotAccepted` 32,308, `AbsentLibrary` 1,179,369, `KeptLibrary` 200,447 |
| A withdrawal holds for the path, for what is below it and for copies, and ends a running transfer. | `Withdrawn` 60,461, `TransferEnds` 105 |
| A custodian serves nothing before its release. | `NotReleased` 3,906 |
| It serves nothing after a withdrawal that has reached it, also when either side returns with an old disk or a backup. | `WithdrawnDeposit` 21,788 |
| A file that it has confirmed as stored can be recovered after a power loss, and the deposit cannot end while it has the only copy. | `Stored` 583, `DepositStays` 5 |
| An episode is neither served nor named by an edition before the time of `publish --at`. | `NotEarly` 6,612 |
| A catalog lists what was confirmed, also after `catalog restore`. | `KeptCatalog` 803, `AbsentCatalog` 523 |
| A mirror takes no unlisted or damaged file from a disk, and keeps what it has imported. | `MirrorContent` 2,169, `KeptCopies` 41 |
| It hides a removed file, within its limit, and never serves a purged one again. | `Hidden` 595, `HidingLimit` 156, `Purged` 960 |
| A confirmed request, download or import of a collection stays. A damaged stick saves nothing. | `KeptDownloads` 9,213, `KeptFiles` 7,271, `DamagedStick` 100 |
| After Delete, no list and no file has the recording's name, hash or first bytes. After the wipe, there is no file. Both are also checked on the disk after a power loss, before any start. | `AbsentDownloads` and `AbsentFiles` 133,060, `AbsentTraces` 156,724, `Wiped` 94 |
| Invites, entries, known publishers, followed links, saved catalogs and settings are as confirmed. | `KeptSettings` 10,511, `AbsentSettings` 10,396 |
| An upgrade that loses power keeps the friends, offered files and downloads of three earlier releases. | `Upgraded` 998 |
| Whatever was accepted, released, published or imported can be fetched in the end. | `Available` 3,617 |
| No node exits by itself, and each start and repeated command succeeds within 180 s. | `NoCrash` 10,715, `Progress` 156,870 |

It does not check wrong clocks, releases by a daily schedule, a change of custodian, revocations, adding a passphrase, prefetching, a catalog that
lists its maintainer's own files, or that an interrupted command is atomic. Both sides of a deposit never lose their disks at once. A file system that loses a directory's changes out of order could show more than ext4.

## Findings

All three are fixed in 0ab6342b, each with a test in `tests/disk/cases/downloads.sh` that fails on ed617076.

| Finding | Found by | Fix |
| --- | --- | --- |
| A deleted download's name stayed in `index.vesna` after Delete had replied. The background rewrite waits 6 ms for each file of the library since the last one, and a power loss put it off until the next start. | `AbsentTraces`, on every seed | The reply waits for the rewrite, and for the deletion of the tree and of a collection's list. With 100,000 shared files, a Delete takes 2.6 to 2.8 s instead of 1.3 to 2.0 (three each, a debug build on a busy machine). |
| `config.toml`, with its proxy and addresses, returned if the power failed directly after the wipe. | Reading the code for the first finding | The wipe flushes its last deletions. |
| A deleted partial download returned if `partial/` is on another disk than the database. | The same | Deleting a partial download flushes its directory. |

The first guess was wrong: the trace looked like a partial download's, but on one disk the database's commit flushes that deletion too.

If no holder answered during `follow add`, the link's feed replied `edition_not_found` until the next lookup, even after `get` had fetched the edition.
[The review](changed-tests/durability-check.md) fixed that and a fourth leak, and tightened seven rules.

## Runs

Debug builds, but for a `dist` build in seed 3, on a 32-core machine at a load average of about 50. The workload grew until seed 13. The 14 runs had 421,814 events, 1,630 kills,
9,085 power losses, 414 pauses, 400 isolations, 143 rollbacks in a deposit and 154 restored backups.

| Seeds | Binary | Seconds | Result |
| --- | --- | --- | --- |
| 1 | ed617076 | 60 | Stopped. The driver's disks had less than the 1 GiB that a mirror leaves free. |
| 1, 2 | ed617076 | 90, 150 | Stopped, with one violation of `AbsentTraces`. In each, the one node that was paused when the launching shell exited vanished without a log line. The cause is unknown; it has not recurred in a session of its own. |
| 1 to 4 | ed617076 | 120 to 180 | `AbsentTraces`: 3, 5, 11 and 22 violations |
| 5 | With the fixes | 180 | The driver did not repeat a `backup import` that it had killed twice. Repeated after that was corrected: passed. |
| 6, 7 | With the fixes | 240 | Passed, with the checker's second correction below |
| 8 to 14 | 0ab6342b | 240 to 300 | Passed |
| 15, 16 | b7cc18c8 | 300 | Void, since a stray signal on the machine reached their shells. Seed 15 had no violation. Seed 16 violated `Granted` with the feed above, so the driver waited for the edition until that was fixed. |
| 15 to 18 | b7cc18c8 | 300 | Passed |

The checker was wrong three times. Each time it was corrected from the manual, and judged the same history again.

1. Seed 2: a file that a backup has as withdrawn stays withheld after the restore, even if it was shared again later.
2. Seeds 4, 6 and 7: a withdrawn file that is renamed and then edited is a new file.
3. The first run: a fixture's offers of recent downloads have expired.

## Each rule can fail

After each run, `doctor.py` falsifies one real reply for each rule that had a case, and requires a violation. All 34 rules have shown one. Four bugs were also planted in the product, with seed 1:

| Bug | Violations |
| --- | --- |
| Copies are not flushed. | `Stored` 4 of 4, `KeptCopies` 2 of 3, `Available` 10 |
| A stream alters one byte after its verification. | `VerifiedStream` 10 of 17 |
| A device's removal is not saved. | `Revoked` 96 of 1,044 |
| A custodian releases 15 s early. | At first none: it restarted so often that it put off every timed release. With a step in which the depositor goes offline instead, `NotEarly` 3 of 353. |

## Full disks, absent disks and redirects

These were added later. Any node's disk can be full for up to 20 s. Publishers keep their shares on a second disk, start without it, and redirect their links.
A listener starts without its download disk. Two rules are new: nothing appears below an `EmptyMountPoint`, and in the end each link opens a `WholeProgramme`, with every published episode.

On 311cb78, the first run violated `EmptyMountPoint` in 6 of 14 cases and `KeptDownloads` in 89 of 682. On f79cac0d, three of the first six runs failed because of the workload itself:

- The last look at a link did not wait, and a custodian that has just started puts off its releases for some seconds. It now has the same timeout as the final fetch.
- A restore onto a full disk was refused with a clear error, and the user went on as if it had succeeded. The user now frees the disk, and repeats it.
- A restored depositor did not publish again what had waited at its backup, as the manual says, so two episodes stayed offline. It now does. Until then, `collection create` signs an edition without them.

In those runs, every redirect was refused for want of an exported key, which only a look at the history showed. The summary now counts the successful ones.

**It is not in CI.** Of 20 further runs of 120 s, five failed, one of them as a stage of CI. In the four that were examined, a depositor had restored a backup while episodes were scheduled, and those
were missing from its later editions, or offline. The workload's repair by the manual was incomplete in three of them, and lacked `--title` in the fourth. No rule on wrong content, a withdrawal or an early
release was violated. A run cannot be replayed, so it cannot be an expected failure either. It can join CI once a restored publisher keeps its episodes, and some dozens of runs have passed.
