# Trial of Browse

A model that did not write Browse used it from the manual, on real processes on loopback: a line of 7 nodes, a publisher with a custodian and a mirror,
a maintainer with two mirrors and a successor, and the fixture of 4fc8f42. The page ran in Chromium, in Russian at 360 pixels and in English at 1,100.

## Fixed

| Finding | Cause | Rule now | Test |
| --- | --- | --- | --- |
| With a custodian, a withdrawn name stayed in the catalog after `catalog remove` and `deposit release`. | The catalog still listed an edition of the maintainer's own programme whose successor had been released. Its tombstone withheld each new shard that named it. `publish --at` causes that regularly, since it releases the programme before the catalog. | Such a tombstone has its own cause, and a shard does not wait for it. | `superseded_edition_of_a_programme_does_not_withhold_a_withdrawal` |
| The same for 48 hours, behind an episode with that time, while the command said that `deposit release` releases all | The edition waits for each own file that it lists. | An edition that withdraws a file leaves out those that have a time, and the command says so. | `withdrawal_does_not_wait_for_the_time_of_an_episode` |
| After the maintainer had built the index of an old catalog, the listener was still told that it has none. The page has no button that looks again there. | Only a missing node made the listener look for a newer edition within 10 minutes. | Any failure with a cached edition does. A mistyped path now costs that search, 8 s. | `directory_that_the_cached_edition_lacks_leads_to_the_new_edition` |

Rejected by reasoning: never listing an episode before its time, since a nightly script would then never list an edition of the programme; and exempting
every released member of a shard, which would release the name of a recording that was withdrawn.

## As documented

| Tried | Result |
| --- | --- |
| From an invite to Play, 6 hops away | The root in 10 s; audio 1.2 s after Play |
| The listener's disk and log, after 15 `browse` commands | No file had changed. |
| Markup, control and bidirectional characters, 240-byte names, equal names, NFD, `..`, no year, no duration | Shown as text, with the right counts and no horizontal overflow |
| `publish --at`, with and without a custodian; hidden directory names | No name appeared early. |
| The maintainer offline, both kinds of restore, a revocation | The listener browsed from mirrors, and refused the revoked key. |
| A word search, a programme of three episodes, and stopping to share a file, in the page | The first row in 1.8 s; all three in order |

## Left

- `share remove` leaves the name in the user's own catalog until `catalog remove`. It says so only in general words, and the page has no such command. It was [fixed later](../catalog-review.md).
- A maintainer that stopped 15 s after `catalog remove` left its mirrors with the old edition. Listeners saw the names, and a restore from those mirrors listed
  the files again. The command now says to leave the node running; nothing shows when mirrors have the edition.
- A withdrawn episode also withdraws the programme's editions that name it. They withhold the catalog until `catalog remove` names them too, as `deposit status` says.
- A row's playing time does not show that some durations are unknown. A file of 2000 below `Радио 2000` gets no directory for its year.
- `catalog add --files` in random order is [4.4 times cheaper now](../browsing.md#measurements), and still quadratic beyond 256 MiB.
