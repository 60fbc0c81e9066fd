# Another file kept a signed name

## Found by

An independent test of the fixes of downloads. A review of that found the sanitized names.

## Symptom

A file that the user had put under the name of a deleted or a future episode stayed there, and `get` exited with 0. Swapped episodes were
not moved back if sanitizing had changed their names.

## Cause

Only members were compared with the signed paths, and only with the paths as the collection spells them.

## Fix

When its members are completed, a request hashes each file at a signed path that no member accounts for. Other content fails the collection
with `name_conflict`. Moving that file was rejected: it may be a shared or deposited original. A path that two episodes share after
sanitizing is not checked.

## Cost

Optional fields in requests.vesna. An episode that was restored by hand after its deletion is hashed at every request. A collection that
fb2d487 has opened is checked only at the paths of its members, until its next edition.

## Test

`edition_files::other_file_under_the_name_of_a_deleted_episode_fails_the_request`,
`other_file_under_the_name_of_a_new_episode_fails_the_request` and `swapped_episodes_with_sanitized_names_are_moved_back`.
