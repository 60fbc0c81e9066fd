# Tests that changed with a stranger's redirect and with removals from a catalog

An independent reader compared each version with its predecessor, without running them.

| Test | Change | Reason | Verdict |
| --- | --- | --- | --- |
| `directory_follows_the_followed_link_and_not_one_that_a_stranger_has_redirected_to_it` (519edb9b) | The followed case runs `publisher add` before `follow add`. The assertions are the same. | A followed link may be a stranger's, which `stranger_who_redirects_to_a_publisher_and_away_again_retracts_none_of_its_episodes` shows. | Narrower, and acceptable: a followed link of an unknown publisher no longer takes over the directory. [The bug's entry](../bugs/redirect-saves-a-programme-again.md) records that cost. |
| `known_issue_removal_from_a_catalog_waits_for_a_missing_file` | Now `removal_from_a_catalog_waits_for_no_missing_file`. The first case has the same steps and assertion, and it adds a second case and `postponed_count`. | The bug is fixed. | Stricter |
| `known_issue_kept_withdrawn_file_holds_back_its_catalog` | Now `kept_withdrawn_file_does_not_hold_back_its_catalog`. One order has the same decisions and assertion, and it adds the other order and the custodian's file count. | The bug is fixed. | Stricter |
