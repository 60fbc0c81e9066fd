# Tests that changed with the fixes of the memory bound

| Test | Change | Reason |
| --- | --- | --- |
| `withdrawal_signs_the_kept_editions_again_in_their_order` | Its reader of the stored row joins each edition's segments. The assertions are the same. | The row has a table of segments. |
| The scripts `deposit_with_scheduled_episodes_exceeds_the_memory_bound` and `backup_in_the_page_exceeds_the_memory_bound` | They became the tests in `deposit_memory.rs`. Those check the peak, and 30 MB without the program's pages in place of 55 MB with them, as `download_memory.rs` does. The backup has 30,000 files, not 45,000, and a known issue has 90,000. | A development build has 39 MB of such pages, and a release build about 20. The bound ends near 45,000 deposited files, where a test of either outcome would be flaky. |
| `known_issue_large_withdrawal_exceeds_the_memory_bound` | It has 90,000 files, not 45,000, and no longer asserts that their acceptance alone is within the bound. | 45,000 now take 63 to 66 MB against a limit of 64, so the test would be flaky. An acceptance of 90,000 is near its limit too. The bug is open. |
| `known_issue_continued_searches_exceed_the_memory_bound_of_a_busy_relay` | It is the test on real nodes again, with the same searches and limit. The unit test of the budget is gone. | That one computed a figure from a constant, and could not notice a change in what a result takes. The searches are those of `concurrent_long_searches_do_not_truncate_each_other`, which must pass on a slow machine too. |
