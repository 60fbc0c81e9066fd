# Tests that depended on the machine's speed

The first three failed on a slow or loaded machine. The last two failed when all processes were stopped for 1 to 4 s at random, every 3 to 12 s.
The causes are from reading the code. A review judged the first versions of the last two changes weaker than the tests that they replaced:
one empty search of three kept the expected failure, and the first offline continuation could fail with any message.

| Test | Race | Change |
| --- | --- | --- |
| `search_counts_the_sources_of_a_hash_and_names_its_download` | The query reached an entry before a holder's subscription. | It searches until both holders answer. |
| `requests_for_one_hash_share_a_transfer` | The same race repeated a locator, which the test counted. | With the source stopped, a second request must have the first one's chunks. |
| `the page sets up an encrypted identity, and stops the node` | It read the autostart entry's temporary file. | It waits for the final name. |
| `known_issue_wrong_clock_finds_nothing_through_a_leaf_entry` | A query that precedes the leaf's second status has the right date, so the defect did not show. | The first search is discarded. The next two must agree, and find the file. |
| `continuation_while_offline_keeps_the_search` | Late hits of the first search made the offline continuation succeed. | It collects those first. No continuation may succeed without a result, the first and the second failure must have the message, and every file must come once. |

## Second review of the last two

By a model that did not write them, reading a7c6edc0 against 4fc8f42 and 80b5b98, in which both tests are identical.

| Test | Verdict |
| --- | --- |
| `continuation_while_offline_keeps_the_search` | As strict. Every earlier assertion stands, and the message is checked twice. It newly allows an offline continuation that returns late hits, but an empty success fails, and so does a repeated or lost file. |
| `known_issue_wrong_clock_finds_nothing_through_a_leaf_entry` | As strict as a known issue: the expected panic needs two empty searches instead of one, and a disagreement panics with another message. As the test of a fix it would be weaker, since a fix that repairs only later searches passes. Whoever fixes the issue must assert the first search too. |
