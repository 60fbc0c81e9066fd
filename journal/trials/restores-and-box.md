# Trial: restores, second copies and the always-on box

Model-run tests by a tester who wrote none of these features. The nodes were real processes in private network namespaces, driven through the
CLI; the expectations came from the manual. A publisher had two signed programmes, a custodian, and a stranger who searched and opened the links.

## What broke

| Steps | Result | Kind |
| --- | --- | --- |
| Restore, `share remove` a file by its former path, and `share add` its directory. | The custodian served the file again at once, and the next edition listed it. | Leak |
| Take a disk image, release an edition, `collection remove`, and return to the image. | The link came back with the image's edition. | Leak |
| The same, with another title for the directory after the removal | The new link went offline too. | Loss of a link |
| Restore, and `collection remove`. | "Has no collection", while the custodian served it | Wrong answer |
| Restore, and before the custodian connects, `share remove` a file that is newer than the backup. | "Is not shared", while the custodian served it | Wrong answer |
| Restore a listener whose collection has since dropped an episode, and `get` it. | The episode was not moved to `Title (retracted)`. | Wrong state |

All are fixed. Thirty directed scenarios missed the first one. Three of 14 random sequences of 18 operations found it.

### A former path

A path outside every share counted as that of an outermost share, whose removal any later `share add` undoes. Now only the path of a share, of
a directory above one, or of an offered download is exempt. The deposited contents below it are excluded too, since a restored library often has another path.
My first form also hashed the files at that path, which made the custodian delete its copies. An existing test refused that.

I considered deriving the former share's root from each file's number of sent directory names. With hidden names that number is zero, so a withdrawn
subdirectory would count as a root, and leak. The price of not knowing: after `share remove` of a former root, also a repeated one, the same files
under another path are left out as withdrawn copies, which `share add` reports.

### A removed collection

A removal withdrew the editions of its time. An image has an earlier edition, whose tombstone lets it return, or signs a new one.

| Option | Result |
| --- | --- |
| Repeat the removal when the library's edition has a withdrawal's tombstone | Rejected: the withdrawal of one file leaves the same tombstone, and a superseded edition has none. |
| Withdraw the superseded editions too | Rejected: their hashes are not kept. |
| A new kind of row | Rejected: it would repeat the merge rules of tombstones. |
| Withdraw a *marker*, a hash of the title or the directory, which `collection create` names again | Chosen. It merges, and passes to a new custodian, as a file's withdrawal does. |

A marker is a keyed row without content, so the custodian learns no title. One that returns an earlier manifest to a restored node can make that node
drop a collection, which it could take offline anyway. Until the custodian confirms them, `deposit status` counts the markers as withdrawn files.
A collection that an old disk creates before it has learned of the removal is removed again, like a file that it shares again.

One of nine later sequences found a further case: remove a collection, withdraw one of its files, create it again, and return to an image
from before all three while the new edition waits. The image's edition, signed again without that file, was released at once as a replacement.
So the link returned before its release time, with only files that were released. [The review](../reviews/version-3.md#a-collection-that-was-created-again) has the fix.

## What held

| Subject | Cases |
| --- | --- |
| Withdrawals | After a restore and on an image; online and offline; with and without the later files and the share; with waiting editions; after a renamed directory; with an old custodian. The other episodes stayed listed, and the only copies that were tried could be recovered. |
| `collection remove` on an image | Online, and before it had reconnected; followed by `collection create` or a withdrawal |
| Interruptions | A kill of either node right after a withdrawal; three withdrawals during a `share add` of 15,000 files, with and without a kill |
| Hidden names | Renames inside the share, of the share, and new files at its old paths |
| Second copies | 16 cases of restores and of renamed, cleared, copied and edited directories. Neither Delete nor the wipe removed a user's own file. A backup from before the download still gives `Title (2)`. |
| Long names | Names of up to 457 bytes, by search, link and collection: each kept its extension and last number. |
| The box | `service install` and `remove` with a mock manager, and `systemd-analyze verify` of the unit; bad and busy ports; wrong passphrases; the Russian page through an SSH forward, with lock and wipe |
| A listener on a stopped node's port | It got no passphrase from `unlock`, or from a page's open dialogs for the passphrase and the backup. The page did send it the stopped node's token. |

Not tried: a real systemd manager or a boot, and withdrawals through the page.
