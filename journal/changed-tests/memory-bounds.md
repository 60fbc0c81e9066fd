# Tests that changed with the fixes of the memory bound

| Test | Change | Reason |
| --- | --- | --- |
| `withdrawal_signs_the_kept_editions_again_in_their_order` | Its reader of the stored row joins each edition's segments. The assertions are the same. | The row has a table of segments. |
| The scripts `deposit_with_scheduled_episodes_exceeds_the_memory_bound` and `backup_in_the_page_exceeds_the_memory_bound` | They became the tests in `deposit_memory.rs`. Those check the peak, and 30 MB without the program's pages in place of 55 MB with them, as `download_memory.rs` does. The backup has 30,000 files, not 45,000, and a known issue has 90,000. | A development build has 39 MB of such pages, and a release build about 20. The bound ends near 45,000 deposited files, where a test of either outcome would be flaky. |
