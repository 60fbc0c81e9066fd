# A deposit is one manifest

This replaces the ledger of [deposit-ledger.md](deposit-ledger.md), and "Serials instead of tombstones" in [deposits.md](deposits.md). The pace, the
padding and the release times of that page still hold.

## The problem

The ledger inferred commands from paths, absences and serials. Its record had 35 fields, the custodian kept its state in the copies, and each order of an
absent disk, a restore and a rename needed code of its own. Thirteen known bugs remained in three groups: files that stayed served, lists that were released
without their files, and an end of the deposit that was a second protocol and could delete the only intact copy.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What the custodian stores | The manifest and the released set, in its state database | State in each copy: every absent or old disk then needs a record of the changes that it missed. |
| How to detect a difference | A digest of all rows with their stored and released bits, and the changed bits in each report | A generation alone misses lost copies. Listing after each release costs the whole deposit every week. Digests by bucket still cost a 1,024th of it for each file. |
| Tombstones | Keyed by a secret that only the depositor has | Plain hashes are evidence on a seized custodian. With the deposit's key, the custodian could delete a returning copy alone, but would have to store that key. So such a copy is unserved, and is deleted at the next connection. |
| Whether a list may be released | The custodian checks the row keys of its members | A visibility that the depositor computes cannot follow a quota or a release while it is offline. The order alone blocks a list behind any file that does not fit. |
| The edition after a withdrawal | It names the editions that it replaces, and is released at once if the custodian had released one | The first rule released it as soon as its members were. That published the title of a new, waiting collection of released files, which a test of real nodes found. |
| A wrong clock | The last 32 release times that had a batch | The old high-water mark, with three more fields for jumps, paused releases for up to 30 days in two known cases. |
| The end of a deposit | One flag hides everything, and each file leaves after it was hashed | Hiding file by file took a round trip each, which is why this was rejected before. |
| Small files | Batches of 256, with several files in one message | Three round trips and one padded chunk for each file gave 17 files a second on loopback. |

No lookup of the library deletes a recording. An old library can call a file withdrawn that was shared again since, and the custodian may have its only copy.

The estimate was 2,700 lines. The crate has about 5,600 without its tests, of which about 900 are the status, the commands' errors and the importers.

## What the model found

`tests/protocol/model.rs` runs 8 rounds of 14 random commands and faults, in about 20 ms. Apart from one wrong expectation, the first version passed 300 seeds, which suggested that it
was right. It was not. Runs of up to 30,000 seeds found these faults:

| Fault | First seed |
| --- | --- |
| A release from before a tombstone was taken for that of the new entry, so an old custodian never served the file again. | 305 |
| A damaged file that was repaired was not hashed again. | 710 |
| A new custodian did not get the tombstones of a deposit that had been stopped. | 2,002 |
| **Loss:** a copy that reappeared just before the end of its entry was deleted, although nobody had hashed the local one. | 3,064 |
| A second unlisted copy was not deleted if their number stayed the same. | 4,111 |
| Rows that a failed update had hidden stayed hidden after the command was undone. | 6,020 |
| A pin survived a stop and a restore. | 7,521 |
| A change of custodian while the share was absent forgot the releases. | 9,167 |
| A change by a restored depositor kept an old revision, and lost to a still older state. | 15,490 |

Five more failures were wrong expectations of the model, mostly cases in which both sides had lost a change. The model has changed since, so these seeds no longer
select the same runs.

Of 20 planted faults, the 1,000 default seeds caught 15: 14 within 39 seeds, and the loss of an unconfirmed withdrawal at seed 857. Two more, in the clock and the tags,
failed scripted cases. Three survived: no comparison before an update, trusting a hash from an earlier connection, and a suspension that never ends. Each now has a case
that fails with it.

The model has no paths, and so missed two leaks that the old end-to-end tests then showed. A waiting collection was released with the old name of a renamed file. After a
restore to another directory, hiding directory names did not reach a released collection. The first fix tracked renames in the manifest alone. That missed a file with a copy
in another share, so the library now answers for the collections that it knows.

## Measured

In virtual time, with a round trip of 100 ms and 50 Mbit/s to spare, 5,000 files of 1 kB take 17.2 s, or 290 a second, without flushes. In that deposit, a release, a restart of
both sides, one addition and one withdrawal then write fewer than 10 rows on each side, and take fewer than 10 messages. A million files were not measured.

`vesna-sim anonymity --nodes 600`, seed 1, before and after. The figures are flagged publishers / controls, on all lines together.

| Experiment | Of | Ledger | Manifest |
| --- | --- | --- | --- |
| Pings, packet delay, without a deposit | 30 / 30 | 19 / 2 | 19 / 2 |
| The same with a deposit | 30 / 30 | 2 / 5 | 1 / 4 |
| Full downlink, without a deposit | 30 / 30 | 22 / 2 | 22 / 2 |
| The same with a deposit | 30 / 30 | 3 / 7 | 3 / 7 |
| Backlog, packet delay, without padding | 30 / 29 | 18 / 0 | 16 / 2 |
| The same with padding | 30 / 29 | 0 / 1 | 0 / 0 |
| Backlog, earlier answers, with padding | 30 / 29 | 7 / 5 | 4 / 5 |
| Depositors named by a friend | 260 | 0 | 0 |
| The same with the choices of entries known | 260 | 19, and 6 wrong | 19, and 8 wrong |
