# Delete destroyed files that its dialog listed as staying

**Found by** an independent test of the page.

**Symptom.** For a collection with files that were taken off the list, the dialog counted too few, and named the others as copies that
stay.

**Cause.** The page counted the listed rows, the node deleted all members, and the search for copies used a third list. One changed
file also forced the deletion of all.

**Fix.** `plan_deletion` makes one list for the dialog and the action. The page sends it back; only what it showed as changed or absent
is forced, and a further such file refuses the deletion.

**Cost.** None.

**Test.** `download_identity::deletion_plan_has_hidden_members_and_forces_only_what_it_has_shown` and
`tests/browser/replaced-edition.test.js`. Before, the hidden files were listed as copies.
