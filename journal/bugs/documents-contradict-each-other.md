# The documents contradicted each other

**Found by** listing every promise in the manual, the page and the help, and comparing them.

**Cause.** Summaries were written before the exceptions were found. In each case the detailed page was true. These corrections fix no
behaviour; where a promise of the design is not kept, an open bug has its test.

| The stronger sentence | What holds |
| --- | --- |
| Only friends see your address | So do a proxy and an invite's reader. [A false report](false-observed-address.md) now needs more than it did. |
| No setting weakens anonymity | The configuration page lists those that do. |
| A watching friend names 1 in 200 searches; a listener cannot be named | [Not once it knows the entry.](friend-names-a-user.md) |
| A custodian sees only sizes | It also sees whose a deposit is, which it needs in order to consent, and whether it has a file that it deletes. |
| Nobody gets a share's own name | It is a collection's default title. The page and a terminal ask; refusing it would break the scripts that rely on it. |
| Deleting removes every record | A collection's signed list keeps the episode, and a purge keeps a keyed hash, so that the copy is not made again. |
| An unverified friend works like any other | It is at most a fallback entry, and no custodian. |
| Mirrors stop offering a withdrawn file | Up to 5% at a time, which limits what a seized key can erase. |
| Copies are made outside peak hours | One starts about every 10 minutes at the peak, so that a flooder cannot stop them. |
| A list has 10,000 files, or 5,000 | Pages are asked for up to 5,000, and results are kept up to 10,000. |
| Results print as they arrive | Only plain text in a pipe does. |
| Route keys are stored before use, and rotate every 10 minutes | Unless the disk fails; every 8 to 10 minutes. |
| Only two strict NATs cannot connect | Nor can one symmetric NAT and any other NAT. |
