# `download list WORD` missed the name that it lists

**Found by** an independent test of the clients.

**Symptom.** A download that was saved or renamed as `Сахаров 1.mp3` was not found by `Сахаров`, so a user could conclude that none was
left.

**Cause.** The filter read only the name from the hit or the link.

**Fix.** It also reads the saved name, and that of a collection's directory.

**Cost.** None measured.

**Test.** `list_is_filtered_by_the_name_under_which_a_download_was_saved`
