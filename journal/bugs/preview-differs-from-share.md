# The preview and the share differed for copies and renamed files

**Found by** an independent test of the page.

**Symptom.** With one of two identical files unchecked, the preview counted one file too many. An unchecked file that was renamed came back
checked.

**Cause.** The page remembered paths only, and the node learned of exclusions only with Share.

**Fix.** The preview gives each file an identifier, and groups the files that have one size and the same three samples. The page unchecks a
group together, and sends all of it as exclusions, so the result is what it showed. `share preview --exclude` hashes the excluded files of a
group.

**Relatives.** A file that left an unchecked directory between the preview and Share was offered. The node now withdraws the files that the
preview showed there.

**Cost.** One more walk for each preview, and three reads of 4 KiB for each file that shares its size.

**Test.** Two tests in `preview.test.js`, and `withdrawals::preview_leaves_out_the_copy_of_an_excluded_file`, in which the preview had 2
files and the share 1 before.
