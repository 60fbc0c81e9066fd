# A list keeps the former name of a withdrawn file

**Found by** a review of the documented limits.

**Symptom.** A file was edited and renamed, and the result withdrawn. The collection went on publishing the old name.

**Cause.** Neither the path nor the hash of the listed file was withdrawn.

**Fix.** A withdrawal in a collection's directory also takes out every name that is no longer on the disk. A custodian already withholds such a list.

**Rejected.** Not built: signing an edition whenever a file vanishes, since a file that is moved away for a minute would be retracted at every listener; and withholding
the list, since one deletion would take the link offline.

**Cost.** Listeners see those files as retracted, as after the next edition. Without any command, the name of a deleted file stays listed.

**Test.** `collections::withdrawal_of_an_edited_and_renamed_file_takes_its_former_name_out_of_the_list` and
`collections::known_issue_collection_names_a_deleted_file_until_a_command` in `vesna-store`.
