# Trial of phones and podcast feeds

A model that had not written them followed the manual with real nodes, a 360-pixel Chromium in another network namespace, gpodder and mpv. It looked
at screenshots in both languages, and read the code for paths from a device to the node's own files. No real phone was tried.

## Leaks

Each let a paired device learn what the node holds. Each has a test in `device-sources.test.js` or `device-lookups.test.js` of `tests/browser`, which failed before its fix.

| A device | Got |
| --- | --- |
| requested the hash of a file that a friend had deposited | the file and its name |
| requested a stranger's collection that lists a shared file | the shared copy, through the stream; the download itself copied nothing |
| requested a hash under the name of an own file in the download directory | that file |
| requested a shared hash, an own collection or an own catalog | another error than for an absent one |
| searched for a word of over 1,000 shared files | `incomplete` instead of `complete`, with no result |

One rule replaces the refusals: a device's routes have a `Handle` whose only sources are the network and the downloads. Reading found three more paths, which
the rule closes and no test failed for alone: a request took its default name from the owner's searches, which list own files; the owner's browse cache
holds own catalogs; and a stream took its media type from any copy. [What remains](../device-access.md#open).

A review found a sixth. If a publisher with a custodian followed their own link, a device listed the episode that waited for its time. A followed link now takes
an own edition only once a holder offers it (`device-follows.test.js`).

## Other defects

| Defect | Fix |
| --- | --- |
| After a lock, the phone displayed its titles for 13 s, until the next poll of the list. If no list had arrived yet, it never said that the computer does not answer. | A small request every 3 s decides that. |
| A programme without an online holder gave "This did not work from this device". | `edition_not_found` is passed on; its title is the request's. |
| `device listen OFF` was refused as an address, and left access on. | Case and spaces are ignored. |

Either half of the first row would explain the one wipe in seven without that screen. A wrong guess was a 401 just before the port closes, at which the page would
reload into the browser's error: four clients that polled without pause through ten wipes saw none.

## What held

| Tried | Result |
| --- | --- |
| A used pairing code; one after 602 s | 401 |
| A restore after a wipe, and one over a running node | Access is off, with no device. |
| Removal, lock, wipe, restart and another router, with open streams | The author's tests pass. |
| Titles with `&amp;`, `&lt;script&gt;`, quotes, `%#?` and Cyrillic | Text in the page and in gpodder |
| A feed's token with a text file's hash or `..%2f..`; after `follow remove` | 404 |
| A download named `../../.bashrc` in `../../.config/autostart` | Saved inside the download directory |
| Cut and mistyped links, a catalog's link as a programme's, 5,000 letters as a query | Each cause is named. |
| A phone of a depositor, with one released and one waiting episode | It finds and downloads only the released one. |
