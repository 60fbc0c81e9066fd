# Editions that only the custodian has

A backup has no collections, and an old disk image lacks the later editions. The manifest has their hashes and members, but not their
content. A withdrawal therefore deleted each edition that named the file, and could sign none in its place. On an old image it signed the
image's edition again, which unlisted the later episodes. Two end-to-end tests showed both.

| Option | Result |
| --- | --- |
| Put the collections into the backup | Rejected: it helps no disk image, and no edition after the backup. |
| Put each edition's content into its manifest row | Rejected: a row of up to megabytes is sent again at each change of its visibility. |
| Build the edition from the manifest's entries | Rejected: they lack the listed paths and the generations, so the key would sign a guess. |
| Read every absent edition back at once | Rejected: a restored node without shares would list collections in directories that it does not have. |
| Read an edition back if the library has its link, or if it names a withdrawn file | Chosen. |

The custodian hides such an edition together with the file, and deletes it only after the library has taken it into the collection's history.
The ordinary revision then applies. I first planned to sign these editions in the deposit store, which would have needed a second copy
of the rule that orders the serials.

An old disk may sign before it has connected. So a revised edition keeps the serial with which it was first made, which gives an adopted one
its position, and any edition that an earlier one outranks is signed again.

A replacement took its directory names from its members' current entries. After a restore to another path with hidden names, it would have
counted as having none. It now takes them from its own list too.

## A custodian that lies

| It | Result |
| --- | --- |
| Sends other content | Each chunk is verified against the hash in a row that the publisher has authenticated. |
| Claims a copy that no row lists | That has no members and no location, and is never read. |
| Returns an earlier manifest to a restored node | The key may sign a part of an edition that it has signed. The custodian could serve that edition anyway. |
| Withholds the edition | It stays hidden and is listed as missing. The custodian could take the link offline anyway. |

The library also verifies the edition's signature against its own key, so it signs only files that this key has listed under that title.

## A backup during a withdrawal

A backup that is made before a withdrawal has reached the custodian has the old edition's tombstone, so nothing is left to read back.
Such a backup now has that collection too. An unsigned collection that the disk lacks is deleted, since a replacement has another link anyway.

## A removal before the old disk has connected

`collection remove` deleted only the editions that the disk knew. The command now stays in the log until the custodian has confirmed the manifest,
and deletes the other editions of its directory. A lasting record of the removal was rejected: an old image would delete a collection that was made again since.

## Changed tests

The two `known_issue_` tests are now `withdrawal_after_a_restore_keeps_the_link_online` and
`withdrawal_on_an_old_disk_image_keeps_later_episodes_listed`.
`restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it` expected the link to be offline, and now expects the remaining episode.
`new_edition_after_a_restore_keeps_a_waiting_edition` no longer counts the earlier edition as missing. For the same reason,
`emptied_custodian_lacks_an_edition_from_before_a_restore_until_the_next_release` is now `emptied_custodian_gets_an_edition_from_before_a_restore`.
