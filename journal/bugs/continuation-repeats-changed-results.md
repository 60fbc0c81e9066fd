# `search --more` printed an earlier page again

**Found by** an independent test of the clients.

**Symptom.** Two holders had one series in two directories. The second page repeated the 1,203 lines of the first, and `get -` saved them
again.

**Cause.** A result is sent again when it changes, as when its series gets another directory. A new `search` process cannot know that it is
old.

**Fix.** A continuation without `search_id` gets only results that no earlier stream had. The page and `get --search` give the ID, and still
get changes.

**Cost.** Pages of one series that are fetched one by one can be saved in two directories.

**Test.** `continuation_repeats_no_result_whose_directory_has_changed`
