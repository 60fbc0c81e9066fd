# The model of mirrors

CI runs seeds 0 to 4 of `mirrors_and_catalogs_agree_with_the_model`, which cover all ten faults of a mirror.
An independent reading found that the model had become less strict, and its seed 15 failed at times.

| Case | Result | Now |
| --- | --- | --- |
| A holder offers the withdrawn files that the mirror has no copy of. | Every seed passed. | Covered |
| A rename after a late mount, as in seed 15 | With that fault in every round, 5 of 24 seeds kept an old name. | [Fixed](../bugs/copy-changes-its-generation.md): 0 of 24 |
| A rename after the large file was truncated | 4 of 4 kept an old name. | Fixed likewise: 0 of 4 |
| A rename after the mirror was restored | 4 of 4 passed. | Covered |
| Writes fail for 4 s, without a restart. | 1 of 12 kept an old name. | [Fixed](../bugs/mirror-does-not-repeat-failed-change.md): 0 of 8 |
| Both copies of the mirror's state are lost. | Every seed passed. | Covered while the quota is the planned size. Otherwise new secret weights decide the status. |
| The maintainer's clock and the mirror's are both wrong. | Not run | Left out. The two would outvote the one relay between them. |

The read-only disk is a limit on the size of files, so deletions still succeed on it.
