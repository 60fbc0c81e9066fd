# A repeated `get --search` saved a series twice (ended in 0.3.0)

**Found by** an independent test of the clients.

**Symptom.** Two holders had one series in different directories. Repeating `get --search` saved it again, under the other directory.

**Cause.** A result has the name and directory of whichever holder answers first. `get` sent them as the user's choice, and a request
with another chosen name is another request.

**Fix.** `get --search` marks its items with `is_default_name`. Like a bare hash, such an item repeats any request that has its hash and
its output path.

**Cost.** An optional field of the API. Results that are new in the repeated search may still get the other directory. The JSON lines
of `get -` remain chosen names, since a script may have edited them.

**Test.** `fetching_all_results_again_saves_no_copy_under_the_directory_of_another_holder`.
`known_issue_piping_a_search_into_get_again_saves_a_second_copy` shows what is open.

An independent test of the fix found one more cost. A result that was downloaded under another name, and deleted by hand, is fetched to that
name again, and not into its series' directory. `get HASH` does the same, as promised for a repeated request, so this stays.
