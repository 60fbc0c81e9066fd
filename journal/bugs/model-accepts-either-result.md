# The library's model accepted either result for too long (ended in 0.3.0)

**Found by** a review of the tests.

**Symptom.** Content whose first result the manual leaves open was never checked again, no editor replaced an inode, and few scans saw two
changes. The model therefore missed the leaks after a second edit and after saving a download anew.

**Cause.** `Privacy::Unspecified` was permanent, and each step was followed by a scan.

**Fix.** The node's first result now binds it: withheld content must stay withheld through edits, and offered content must stay offered. One
new step saves through a temporary file, and another makes two changes while the node is stopped. Seeds 0 to 199 pass. Commit 8441465 fails
4 of the first 24. Three results that the wider model met are accepted as designed: after a loss of the index, the files beside a copy from
a withdrawn directory need a review; an acceptance expires when its content leaves the shares; and a copy of an edit that no scan has read
is a new file.

An independent test found that this change had also freed the result for an in-place edit beside a vanished private file, which hid
[a regression](retag-beside-a-deleted-download-is-withheld.md). It is now free only for a new path or a replaced inode.

**Cost.** The first result is still free in those cases and for a new file in a directory that may be private, which tests of the store
cover. The four default seeds do not show the leaks of 8441465; each has a test of its own.

**Test.** `model::library_and_downloads_agree_with_the_model` with `MODEL_SEEDS=12..24`.
