# An edition took an episode out of the user's library

**Found by** an independent test of everyday use.

**Symptom.** The user had moved an episode into a share. An edition that renamed or dropped it moved it out again, which ended its offer.

**Cause.** A member follows its file, and an edition moved that from anywhere.

**Fix.** A file is moved only from the collection's two directories, or from the trash.

**Cost.** A retracted file outside those keeps its name and its offer. The list marks it as retracted.

**Test.** `edition_directory::edition_moves_no_episode_that_the_user_has_taken_out_of_the_directory`.
