# A withdrawn episode was offered again by a later fetch

**Found by** an independent test of everyday use.

**Symptom.** A listener shared a fetched collection, and withdrew one episode. It was offered again when the publisher retagged and renamed
it, or when the listener deleted and fetched it.

**Cause.** A regression of [offering later episodes](shared-collection-omits-later-episodes.md). A withdrawal is stored by path and
content, and the new file had neither. Delete also erases the withdrawal.

**Fix.** The share records that something in it was withdrawn, and then no download joins the library by itself. Matching a new member with
a retracted one was not tried: a publisher can drop an episode in one edition, and add its edit in a later one.

**Cost.** After one withdrawal, later episodes need `share add --downloads`. A share has the optional field `has_withdrawal`.

**Test.** `withdrawn_episode_does_not_return_under_another_name_and_hash` and
`withdrawn_episode_does_not_return_after_it_was_deleted_and_fetched_again`.

**Relatives.** An independent test of this fix withdrew the episode through a copy, in an outer share, or before a rename of the directory.
Each command now marks every share that has a withdrawn download: `episode_that_was_withdrawn_through_a_copy_does_not_return`.

That also marked a new share whose command included the episode again: `new_share_that_includes_the_withdrawn_episode_offers_later_ones`.
