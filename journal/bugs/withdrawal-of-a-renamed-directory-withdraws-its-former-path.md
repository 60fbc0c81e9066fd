# The withdrawal of a renamed directory withdraws its former path

**Found by** an independent test of the fixes to publishing.

**Symptom.** New files at the former path were left out, as was a file that had moved elsewhere before the rename.

**Cause.** The former path was withdrawn as if the user had named it.

**Fix.** Only the entries there are removed. Their contents are excluded until a command accepts them, and no rule is stored for the path.

**Test.** `deposit_origins::removal_of_a_renamed_directory_withholds_its_pinned_file_and_leaves_its_former_path_usable`.
