# Review of the tests that changed with the fixes of losses and leaks

Five independent tests of those fixes also read each changed or deleted test of their part. They read the diffs, and did not run the suites. Every successor is as strict as its predecessor under the new rule, except for these.

| Test | What it no longer shows |
| --- | --- |
| The wipe of a path that is not Unicode, and of restored episodes | With `--unproven`, they do not show that the node's own file there is wiped without it. |
| The generator of typed times | It lacks the removed forms `-0500`, `2027-01-11T07:05` and `18h`. |
| `mirror_on_a_nearly_full_disk_that_is_mounted_late…` | It no longer mounts over a loaded mount point. |
| `mirror_waits_for_its_disk_and_counts_no_covered_copy` | 0.3.0 passes its second half too, so it does not test the check of the device. A script with 2,000 last copies lost none, once, but is in no suite. |
| `backlog_that_fits_late…` | A file that is shared while the backlog is refused |
| Tests that use `unplug_disk` | A share whose own path is absent. A regression hid there, and has its own test now. |
| The sharing model | What `--auto` does with a file that is renamed and edited |
| The restore's tests | An own backup with the publishing key, over a node that has not exported that key; and the page's message for a damaged backup |
| `backup_of_another_identity_…` | It checks the wipe's list, but not the list of downloads or the stream. |

Two later changes were read separately, and are as strict: `refused_collection_reports_the_files_that_it_has_accepted` and `restore_returns_to_no_abandoned_address_or_catalog`.
