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
- Without a custodian, a file that is renamed between a lost disk's `catalog restore` and its first `share add` keeps its old, already public name without a question.
  So does one that `--auto` accepts after its listing, and that is renamed before any review.
- `catalog restore HASH` lists an edited file's old version again without a question, unless that was withdrawn.
- If a new file takes the name of a listed one whose own new name is still pending, the review proposes to unlist that one. Accepting it makes that a rename.
- `catalog review --apply` without hashes applies whatever is outdated then, which may be more than an earlier command showed.
- A restored catalog asks once about each own file whose directory a shard has cut.
