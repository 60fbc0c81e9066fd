# What the model of mirrors leaves out

An independent reading found that `mirrors_and_catalogs_agree_with_the_model` had become less strict. CI runs its seeds 0 to 3. The first three cases
below were put back one at a time, and run on seeds 0 to 15.

| Case | Result | Now |
| --- | --- | --- |
| A holder offers the withdrawn files that the mirror has no copy of. | Every seed passed. | Restored |
| A rename after the large file was truncated, or the mirror restored | Seed 7 kept the old name. | Left out. Renames are limited to 5% of the copies up to each generation, and the model does not know the generation of a copy that was fetched again. |
| Both copies of the mirror's state are lost. | No sequence failed after that step. | Left out. The mirror then draws new secret weights and may unlist copies, so the model cannot predict its status. |
| The maintainer's clock and the mirror's are both wrong. | Not run | Left out. The two would outvote the one relay between them. |

**A lead.** Seed 15 failed in 2 of those 3 runs, without using a case above. After a late mount of the mirror's disk, a renamed file kept its old name. Its
withdrawals were applied. The same limit on renames is the likely cause, since the mirror fetches copies again while the disk is absent. That was not confirmed.
