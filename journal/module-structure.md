# Module structure

## The problem

Rust accepts import cycles inside a crate, and nothing measured them. In five crates, one cycle joined 13 to 26 modules, so no reading order existed and a type was often defined
in the module of its first user.

## The measure

`.ci/import_cycles.py` reads each `use` and each path outside comments and tests, and follows re-exports to the defining module. An import counts between the two siblings below the nearest common ancestor.
A cycle is a strongly connected component. `.ci/lint` fails on one.

| Crate | Cycles at ed617076 | Modules in them | Largest | Now |
| --- | --- | --- | --- | --- |
| `vesna-store` | 9 | 51 | 17 | 0 |
| `vesna-deposit` | 3 | 7 | 3 | 0 |
| `vesna-downloads` | 1 | 17 | 17 | 0 |
| `vesna-migrate` | 0 | 0 | | 0 |
| `vesna-node` | 3 | 19 | 15 | 0 |
| `vesna` | 3 | 34 | 26 | 0 |
| `vesna-proto` | 6 | 42 | 13 | 0 |
| `vesna-link` | 4 | 12 | 5 | 0 |
| Total | 29 | 182 | | 0 |

It does not see three things: imports between a module and its own descendants, method calls, and macros' output. So the files with `impl Library` or `impl Downloads` still call each other freely.
`tools/` is not linted, and had four cycles, the largest of 16 modules in `vesna-testnet`.

## What moved

For each cycle, a search for the order with the fewest backward imports named the items to move.

| Cause | Example | Change |
| --- | --- | --- |
| A basic type lived with its first user | The cipher in `directory`, `Route` in `route`, `CatalogError` in `catalogs` | It moved down: `cipher`, `wire/route`, `error/catalog` |
| An operation on everything lived in a basic module | `add_passphrase` in `directory`, the API's router beside its extractors | It moved up: `encrypt`, `api/router` |
| One file had a data type and a part of a state machine | `collection` and `playback` in `vesna-downloads` | The types stayed at the top, and the methods moved below `machine`, whose fields became private |
| A module was in the wrong parent | The mirror's policy in `endpoint`, which `Storage` imported | It became `mirror`, and only its glue stayed |
| A parameter was wider than needed | `plan_export` took all download records | It takes a function that finds them by hash |

One cycle was not taken apart. In `vesna-link`, `Context` holds the closed sessions and `Session` takes a `Context`. Separating them means passing that list through every call that can close a session,
so `Context` moved into their parent, `transport`.

Making `database` a child of `directory` would also have satisfied the measure, without changing a dependency. Only the SQLite file, which `DataDirectory` owns, moved there.

## Names

| Was | Is |
| --- | --- |
| `Entry` in the library, the download records, the download list and the manifest | `AcceptedFile`, `TrackedRecord`, `DownloadEntry`, `ManifestEntry`. An *entry* is also a trusted friend. |
| The library's `Offer` and `Stamp` | `Visibility`, `FileStat`. The former `FileStat` is `DownloadStat`. |
| `Fingerprint` in the library and in the mirror | `KeyedHash`, `ShortHash`. A fingerprint now names only an identity. |
| `draw_*`, `adopt_*`, `examine_*`, `explain_*` | `sample_*`, `import_*` or `commit_*`, `check_*`, `classify_*` |

`vesna-migrate` keeps the old names for the old formats. Serialized names stay, such as `offer` and `revival_count`.

A script split 123 tuple assignments and `let`s, and replaced 80 matches on a `bool`. It left those whose later value reads an earlier target, takes a lock or has a comment, and one-line `let`s.
Comparing the string literals and the members of the serialized types before and after showed one renamed field, in the scan cache, whose encoding has no names.

The search for duplicates found 421 pairs of six or more lines. Of those, 371 are alike only in shape, such as lists of constants. The identical ones in Rust that were listed are mostly signatures of one trait's methods, and none was merged.
