# A restore in the page deleted friends' deposits and a newer publishing key (ended in 0.3.0)

## Found by

An independent test for lost data.

## Symptom

A custodian restored its own backup in the page of its running node. That deleted the only copy of an offline publisher's recording, and a
publishing key that was newer than the backup and never exported. The dialog named neither, and its checkbox said that the mirror would
serve the deposits "as it did".

## Cause

The restore wipes the data directory first. It lacked the checks that turning off the mirror and a redirect have.

## Fix

`RestorePlan::check_replaced_node` refuses, before the node stops, while it has a deposit, or an unexported key that the backup lacks. The
dialog names both, and the collections, followed links, unfinished downloads and the mirror's copies. The checkbox says that the mirror
starts empty.

Keeping them was rejected. The restore needs no passphrase of the node, so anybody with a backup of their own would get the key and the
deposits from a locked page.

## Cost

A deposit without files counts too, since its disk may be absent. A key that an earlier release exported may count as unexported.

A node that waits for its passphrase, or has failed to start, makes no check, so there only the dialog warns. That is also the way out for
a user who has forgotten the passphrase, and the refusal says so.

The refusal tells whoever is at a locked page that the node has a deposit or a key. The names of the data directory's files suggest both.

## Test

`operator::page_restore_is_refused_while_the_node_stores_a_deposit` and
`operator::page_restore_is_refused_while_the_node_has_the_only_copy_of_a_publishing_key`. Without the check, both restores succeed.

`known_issue_page_restore_before_the_passphrase_deletes_a_deposit` shows what is open.
