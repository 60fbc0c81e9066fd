# A renamed share inside another lost its options

**Found by** an independent test of the command line and the API.

**Symptom.** After `mv guests "guests 2027"`, a search showed the directory names that this share hid, and its documents if the outer share
had `--all-files`. Sharing the renamed directory or its parent also sent the names.

**Cause.** The options of current and removed shares were found by path alone.

**Fix.** A share stores its directory's identifier. The walk does not enter a directory that has the identifier of a stricter share, and the
scan makes it a share first. The former path keeps its options, since a new directory there probably has the same purpose. A removed share
is marked by its identifier too.

**Failed attempt.** A first version took any change of the identifier for a rename, so a remount of exFAT gave the share's options to
another directory. A hint now counts only if the former path is absent. `renamed_inner_share_keeps_its_options` in `tests/disk` shows both.

**Cost.** An optional field `file_id` in `shares.vesna`, which the first scan after an upgrade fills in, and one new kind of mark. A rename
before that scan, or across a remount of exFAT, is not followed. Where inodes are reused, another directory may once get the stricter
options of a deleted share.

**Test.** `renamed_inner_share_keeps_its_options` and `renamed_share_hides_its_directory_names_when_it_is_shared_again` in
`renamed_shares.rs`. Before, both listed `Ivan/talk.mp3`.
