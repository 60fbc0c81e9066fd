# Scripts for the open bugs

## Problem

Each open bug needs a test that shows it and is expected to fail. Release 0.3.0 had 15 such tests. Independent tests of it left over 150 scripts, and many
defects that the documents called limits had lost their tests. Most of these need a network namespace, a firewall, a wrong clock or minutes of real time.

## Options

| Option | Result |
| --- | --- |
| Rewrite each script as a `known_issue_` test in Rust | Not tried. Those tests run without root, and a rewrite can change what triggers the bug. |
| Put them into `tests/nat` | Not tried. It has no expected failures, and its hosts have none of the API's streams. |
| **A suite of the scripts, with their shared code in a library** | Chosen. The exit status tells a bug that shows (3) from a set-up that fails, which `#[should_panic]` does only by its message. |

A script that does not show its bug is repeated up to three times, since a test that fails by chance refuses every change. That cannot hide a fix: a fixed bug never shows.
It could hide a script that shows its bug only because of the debug build or the load, so each has a control, which was run on the debug build at a load of about 100 on 32 cores.

## What was changed or left out

- The script of small packets had 8 pairs of friends, of which sometimes none failed. It has 40 now, and 13 of them failed in the first run.
- The scripts wait as long as they did. The longest takes 500 s, which is the duration of the suite.
- `relay_restart_makes_the_holder_shed_its_downloads` has the smallest margin: 35, 66, 70 and 206 congested downloads in four runs, against a threshold of 30.
- A copy of the data directory does not show the lost editions of an old disk, since the node notices a restore of files. That takes an image of the file system.
- Bugs that need a modified program have no script. The simulator's `probes/limits.rs` and `anonymity.rs` show most of them, but assert the leak instead of being expected to fail.
