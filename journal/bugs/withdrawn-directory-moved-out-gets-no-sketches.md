# A withdrawn directory that was moved out at once got no sketches (ended in 0.3.0)

**Found by** an independent test of the sketches.

**Symptom.** After `share remove` and `mv`, retagged copies of its files were offered.

**Cause.** Only a later scan computed the sketches, and it no longer found the files.

**Fix.** The removal takes effect, and then reads the files on a thread of its own before it replies. It replies after 20 s at most, because
its result may report an unsaved withdrawal or copies that are still offered. The command says how many files are left. Those still get no
sketch if they are moved before the scan reads them. Sketching every shared file in advance would close that, but needs a new index format.

**Cost.** The reply takes up to 20 s. The page does not show the number of unread files.

**Test.** `removal_stores_the_sketches_of_a_directory_before_it_replies` in `similar_files.rs`.
`known_issue_withdrawn_file_leaves_the_share_before_it_is_read` shows what is open.
