# Review of the application for release 0.2.0

A model read the changed source of the command line, the API, the page, downloads, deposits, mirrors and the store without its library.
It then followed the manual on three nodes.

## Faults

Most came from one rule that was written in two places. Each fix has a test that failed before it.

| Fault | Cause | Found by |
| --- | --- | --- |
| Restoring from a publishing key's file destroyed the identity, and restored nothing. | The check before the wipe only unsealed the file, and the import also parsed it. | Reading |
| **Stop sharing these too** left all but 100 copies offered, without a word. | The node cut the list for display, and the page acted on it. | Reading |
| After a catalog's revocation, the page proposed deleting every copy as unlisted. | Only the command line had the exception. | Reading |
| The API did not expand `~` in `include`. | It was added after `exclude`, and not to the function that resolves paths. | Reading |
| A new stable link failed until Monday, although its publisher was told that it was offered. | The custodian had not released it. | Following the guide for publishers |
| `status` promised default entries that a new friend would not become. | It tested the number of friends, and `friend invite` the vacancies. | Removing an arrested friend |
| The wipe left an empty `Downloads/Vesna`. | It removed only the directories that came with a download. | Listing the home directory afterwards |

## Proposals that were not taken

| Proposal | Reason |
| --- | --- |
| Generate the page's types with `ts-rs` or `schemars` | It needs a derive and a dependency in four crates. Every property in the page's annotations of API objects still occurs in the Rust source, and the browser tests run on real nodes. |
| Put `provision` behind a Cargo feature | The product and the tools would then compile the store and the node separately. No command or route calls it. |
| Give every private type a name that is unique in the workspace | `State`, `Job` or `Slot` is clear within its module. Only types that meet in one file or cross a crate were renamed. |
| One natural order instead of `natord` and the library's `PathKey` | `natord` ignores case and spaces, so it cannot key a map of paths. Its order is part of each collection's hash, so `PathKey` cannot replace it. |
