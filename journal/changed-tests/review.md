# Review of the lists of changed tests

This is a model-run review, by a model that wrote none of the changes. It compared the lists with the difference from 4fc8f42.

A script matched the tests by name: Rust, browser, disk and NAT. At a2b301b, 468 of the 2,092 were deleted or renamed, and 138 had another body.
The review found no raised timeout and no newly ignored test. The only changed memory bound is that of the passphrase, below.
The later changes of tests, up to b2a66cb, were read too, and weaken none.

| | Tests |
| --- | --- |
| Read | The names of all deleted tests; the changed lines of all changed ones; the simulator's changed tests; the upgrade tests' changes; the manifest's model and cases; the expectations of the sharing model; the changes to the end-to-end deposit model |
| Sampled | The bodies of about 45 deleted tests, about 25 of them the ledger's; the models of deleting and of requests, only where they allow two results |
| Not checked | The lists' claims about the scripts that showed the bugs of fb2d487; changed helpers of the browser and disk tests |

## Verdicts

| List | Verdict |
| --- | --- |
| [manifest](manifest.md) | Complete, but it overstated what the model covers. See the restored tests. The model never checks the release time of a file that was withdrawn and shared again; two cases do. |
| [custodian](custodian.md) | Correct. The changed counts follow from the rule that a missing file is hidden. |
| [sharing](sharing.md) | Two tests were deleted although their promises hold, and are restored. Five small changes were unlisted. The model accepts either result when `--auto` meets a copied or renamed file; `auto::renamed_file_is_not_new` has one such case. |
| [library](library.md) | Five deleted unit tests and five changed ones were unlisted. None hides a defect. |
| [records](records.md) | Correct. It names the one protection that was given up: a later file with a download's hash and path counts as that download. |
| [requests](requests.md) | Two promises of unsigned updates had lost their tests, which are restored. Four rewritten tests were unlisted. |
| [search](search.md) | Correct, but for one renamed test. The 11 deleted tests of lost hits and of a partitioned entry show behaviour that is unchanged: only the label and the manual are new. The deleted test of a returned holder is fixed only for a few waiting downloads. |
| [storage](storage.md) | Correct, but for one renamed test. |
| [limits](limits.md) | Correct: each test is of class I. The manual lacked the delay of beacons. The test of the passphrase now allows its 64 MiB. |

The inverted tests of the simulator keep their set-ups, and each asserts the negation of its old assertion. The two of `anonymity.rs` have no upper bound, as before.
`breaks.rs`, which checks the 15 s, and `tools/vesna-checker` are unchanged.

All 20 earlier presets generate the same bytes as 4fc8f42, with the defaults and with `--seed 2 --evening --steady-rate-mbit 10 --mirrors placed`.
One figure of the report has changed: with offline nodes, `recall_by_group` no longer counts an expected file without a reachable copy. So it is not
comparable with an old report of `series --evening`.

## Restored tests

| File | Tests |
| --- | --- |
| `vesna-deposit/tests/protocol/cases/faults.rs` | 17: crashes, old disks and quotas that must release nothing early; resuming; recovery |
| `vesna-deposit/tests/protocol/cases/padding.rs` | 3: lengths and lanes in both directions, metered lines, the end of a deposit |
| `end_to_end/deposits.rs` | Two deposits at one custodian |
| `end_to_end/renamed_shares.rs` | 3: a withdrawal of 1,100 renamed files, a renamed download, the share of a moved download |
| `vesna-downloads/tests/machine/editions.rs` | An unsigned update with one common file |
| `end_to_end/collection_lifecycle.rs` | An unsigned update moves no file, which nothing checked once signed editions renamed files again. It fails if every list counts as signed. |

One failed: after the custodian had deleted the deposit, the publisher's status went on showing padding. That is fixed.

Six faults were planted in `vesna-deposit`, and the restored tests caught each. The other protocol tests, with 60 seeds of the model, missed four: a backlog
that does not wait for an unplugged disk, a transfer that restarts at chunk 0, a recovered chunk that is not verified, and padding on a metered line.
The other 17 restored tests were not seen to fail.

## Weaker than 0.2.1

- A catalog's edition with a removal waits for the maintainer's own waiting files. Before, it waited for none. The command and `docs/internals/catalogs.md` now say so.
- If a whole shared directory is deleted, its waiting files are still released, since it looks like an absent disk. `share remove` stops them.
- After a restore to another path, an edit does not hide the old version at the custodian.
