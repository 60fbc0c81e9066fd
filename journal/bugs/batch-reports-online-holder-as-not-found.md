# A batch reported the files of an online holder as not found

**Found by** an independent test of routes and transfers.

**Symptom.** The only holder of a collection of 400 files restarted for 8 s. About 20 s after its return, and while it served the other
files, `get` failed with "no reachable node shares 126 of the collection's files". Those then completed at four a second.

**Cause.** First locators leave at 40 a second, so the outage lost hundreds. Their repeats get four a second, and yield to first locators.
The timeout of 24 s ran from the first locator, whether or not a repeat had left.

**Fix.** A repeat that brings a chunk lets eight more leave at the cost of a first locator, so a batch soon recovers at the full rate.
While any locator has brought a chunk in the last 8 s, the timeout of a download waits for its withheld repeats. Both count verified
chunks and not hits, which anyone can forge.

Always waiting for three locators was rejected: a batch of 20,000 files without a holder would be reported after nearly three hours.
So if no locator of a batch is answered for 24 s, its files are still reported after one each.

**Cost.** Up to 128 repeats in vain after a recovery. Beside a batch that is being served, a missing file is reported later. A node still
floods at most 40 locators a second.

**Tests.** In the simulator's `queues.rs`: `batch_that_lost_locators_completes_within_30_s_of_its_holders_return` and
`download_whose_repeats_wait_behind_first_locators_is_not_reported_as_not_found`. Both saw `NotFound` before.
