# Changed tests of `publish`

| Test | Change | Reason |
| --- | --- | --- |
| `no_command_offers_a_file_before_its_time`, `withdrawal_cancels_a_publication_and_an_edit_is_not_published`, `custodian_releases_a_file_at_its_time_while_the_publisher_is_offline` | A friend's clock moves too; the second has got that friend. The assertions are unchanged. | They let the time pass by one wrong clock, which now publishes nothing. |
| The deposit protocol's test network | It gives each node the depositor's clock as its friends' time | The new argument of `set_wall_clock` |

## Review of the changes above

By a model that did not write them, against 961bc153. Both are as strict: no assertion or timeout changed, and in each test the friend's clock moves only after the last
check that the file is private.

One new test was weak. `wrong_clock_of_the_publisher_publishes_nothing_early` repeated `publish` until it was refused, and so allowed the successes before that.
The first attempt must now be refused.

## Changed after that review

| Test | Change | Reason |
| --- | --- | --- |
| `file_that_its_share_has_accepted_is_reported_as_public`, `tests/browser/publish.test.js` | The publisher has a friend. The assertions are unchanged. | A later time needs a friend's clock. |
| `lock_does_not_open_with_other_passphrase_files` | It waits for a response before it deletes the files. | The endpoint is published before the node reads them. The node then failed to start, which reset the connection of `POST lock`. |
| `test_friend_with_a_proxy_is_never_contacted_directly` | Vera starts after Anna. The counters still start before Anna, and must be 0. | While Anna's node was not running, her kernel answered Vera's UDP dials with ICMP. With that start delayed by 5 s, the counter was 9 and a capture had 9 such replies. |

A model that did not write these read their diffs. Each changes only the set-up, and keeps every assertion.
