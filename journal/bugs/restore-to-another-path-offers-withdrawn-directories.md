# A restore to another path offered withdrawn directories

**Found by** an independent test of restores.

**Symptom.** On a new computer with another home directory, `share add` offered the later files of a directory that was withdrawn before the backup, and sent directory names that were hidden.

**Cause.** Both restrictions are keyed hashes of absolute paths.

**Fix.** A backup that has such a restriction also has the paths of the shared directories. Before a new share is previewed or added, each path in it is looked up under those former paths, and restricted alike.
A second test copied the restricted directories only after that. So each later preview or `share add` looks up the paths that have no entry yet.
A third found that `share accept`, `collection create`, `publish` and `--auto` looked nothing up, and that one accepted file ended the restriction of its whole directory. Now every acceptance first looks up
the directories above its path too. A fourth found that the look-up skipped inner shares, and knew only the innermost share of its path. It now walks them, and any share may be a former one.

**Limits.** A backup of release 0.3.0 has no such paths. A former share is recognized only as the new share itself, or by its name.

**Cost.** Such a backup, and the restored node, name the former shares. Each acceptance and preview of that node walks its directory once more. An unrelated share with a subdirectory of the same name has it withdrawn, until a command names it.

**Tests.** `backup::catch_up::share_with_another_path_keeps_its_withdrawn_directories_and_hidden_names`, `every_acceptance_keeps_the_restrictions_of_a_directory_that_is_copied_in_later` and `acceptance_keeps_a_withdrawn_directory_below_an_inner_share_with_another_path`.
