# Trial of a catalog's review

A model ran these tests, and had not written [the code](../catalog-review.md). It ran 32 scenarios on one to three real nodes on loopback, five of them with a
pseudo-terminal, and one in Chromium, in English and at 360 px in Russian. Expectations came from the manual.

## What broke

| Kind | Steps | Result | Fix |
| --- | --- | --- | --- |
| Leak | `share remove` of a listed file that has a copy, and `y` | The entry was *renamed* to the withdrawn copy's path, and stayed listed. The status was 0. | A withdrawn file is only unlisted, and no withdrawn path names an entry. |
| Leak | `collection create`, a rename, `catalog add`, and two more editions | The custodian released the old name without a word. | A path from an own collection is from the library, even if it is no longer current. |
| Leak | A rename before or after a lost disk, and `catalog restore` | The same | Each restored path of a file in the library or the deposit is *unverified*: outdated once the library has the file under another. |
| Leak | A restored backup, and a rename or `--no-directory-names` | The edition that waited from before was released with the old name. | Any changed path holds back the catalog editions that the library does not know. |
| Leak | `--keep`, and then a rename, an edit or a new title | No question, since keeping erased the row | Keeping records the library's present path. |
| Leak | An edit of a file that `--files` named; a rename of one that was accepted after its listing | No question | Every own file has a row, and a change of the library ends the cached review. |
| Loss | An edit while the question shows a rename, and `y` | The file was unlisted. | A decision carries the shown entries, and is refused if one differs. |
| Loss | A withdrawal beside 20 undecided renames | The question hid the unlisting, and `y` applied it. This was found in the source, and seen in its test. | Unlistings come first. |
| Wrong answer | A listed directory of over 255 bytes | A shard cuts it, so the entry was outdated from the start. | The row has the digest of the cut path. |
| Manual | `--recordings-only`, `--no-directory-names` | They exit with 1, and the changelog omitted them. | It names them. |

Most had one cause: an entry without a row counted as somebody else's. The rejected rule was to question every listed path that differs from the library's.
It needs no rows, but an editor who lists `Station/Programme` and keeps a copy in another layout would be asked to publish that layout.

The first fix of the restore was incomplete: it held the restored edition, and the custodian released the one from before.

## What held

- The question takes `y`, `n`, `да`, Enter and Ctrl-D, and repeats after another word. The page asks within a second of **Review…**, in both languages.
- A new title before the release, with a kill in between; a rename that is still pending; a mirror's name after `--apply`.
- A moved share or directory, a deleted or damaged file and a pending edit unlist nothing.
- A user without a catalog gets no question, no other status and no file of a catalog.
- A link from another program, also in capitals, with `//` or after a reload, caused no request for a lookup.
- `publisher revoke --output` names the key in the links, and after a redirect the working key.
- A file that is removed, renamed and added again has its new name.

## Limits

- After a restore and `share add`, the review proposes to take a collection's title out of the paths, until that collection is created again.
- A restored catalog asks once about each own file whose directory a shard has cut.

## A second trial

Another model reproduced the cases that the first had left open, and looked for more of their kind.

| Steps | Result | Verdict |
| --- | --- | --- |
| `catalog restore` with an empty library, and `share add` of a listed file under a new name | The old name stays without a question. | [An open defect](../bugs/restored-catalog-misses-a-rename.md) |
| `--files` lists a file that `--auto` accepts later; a rename before any review | The same | The rule: the path was not from the library. |
| An edit, `--apply`, and `catalog restore HASH` of the edition before it | The old version is listed again without a question. | The command's meaning: it has to undo a seized key's removals. The manual now warns of it. |
| A new file takes a listed one's name, whose own new name is pending | The review proposes to unlist it, and to rename it once it is accepted. | The rule: a pending name must not be published. The manual now says so. |
| Another edit between `catalog review` and `--apply` without hashes | The command decides whatever is outdated by then. | Its documented default. The manual now says so. |
| `catalog remove`, a rename, deletion of the local file, and `catalog add HASH` | The old name was listed again without a question. | **A leak, fixed:** the path of a missing file now outranks the one with which it was removed. |
| `collection create`, an edit and a rename, and `catalog add` | The old version is listed without a question. A custodian withheld the catalog, and `deposit status` named the file. | A limit, now in the manual: the library no longer knows that content. |

### Times

A catalog of 100,000 entries, of which 1,000 or 20,000 are own files. These are three runs with each, of a development build without friends, with its data in memory, on 32 cores at a load average of 115.

| Command | Time |
| --- | --- |
| `status` without a change | 0.01 to 0.04 s |
| The first `status` after a change through the API | 0.51 to 0.64 s |
| `share remove` of one listed file, with its review | 0.51 to 0.64 s; 0.02 s without a catalog |

### Requests of an idle page

The page sent up to 45 requests in the minute that `privacy.test.js` counts, which is its limit: 20 for the status, 20 for the traffic graph, 4 for the downloads and one for the mirror.
A first response that arrives after the simulated clock's first step removes one request of its kind, so six runs counted 41 to 45. With the graph polled every 4 s, six runs counted 36 to 40.
Two of each six were paused at random times.
