# `download list WORD` missed the name that it lists

**Found by** an independent test of the clients.

**Symptom.** A download that was saved or renamed as `Сахаров 1.mp3` was not found by `Сахаров`, so a user could conclude that none was
left.

**Cause.** The filter read only the name from the hit or the link.

**Fix.** It also reads the saved name, and that of a collection's directory.

**Regression.** An independent test of the fix found that `News 2` then matched every episode of a collection that was saved as `News (2)`.
A number up to 255 in the last parentheses of a saved name is now ignored (`filter_does_not_match_the_suffix_of_a_name_that_was_taken`).

**Cost.** None measured.

**Test.** `list_is_filtered_by_the_name_under_which_a_download_was_saved`
