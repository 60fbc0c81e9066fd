# An exclusion in another letter case was ignored

**Found by** an independent test of shares on exFAT.

**Symptom.** `--exclude private` and `share remove "secret two.mp3"` succeeded, and `Private` and `Secret two.mp3` were offered.

**Cause.** The typed spelling exists on such a disk, but matches no walked path.

**Fix.** Each name that a command gets is replaced by its directory's spelling, if the directory also accepts another case. The path of an
existing share keeps its stored spelling, so no second spelling becomes a second share.

**Cost.** Up to two `stat` calls for each name, and a listing where case is ignored.

**Test.** `exclusion_in_another_letter_case_applies` in `tests/disk`. Before, all three files were offered.
