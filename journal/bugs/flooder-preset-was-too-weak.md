# The `flooder` preset did not flood at its rate

**Found by** the check of the promises on real processes, and by [a review](../reviews/unfixed-promises.md) of the simulator's runs.

**How it showed.** Of 1,200 searches a second, a real flooder started about 125. A simulated one started all, but the network saw about 750 a second in a burst of 20 s.

**Cause.** Each search held one of the API's 1,024 connections for 10 s. And a node spends at most 500,000 hashes a second on proof of work, which pays for 490 queries at the least price.

**Fix.** The flooder runs six nodes, whose searches last 2 s. The checker takes several nodes for one flooder only where it would otherwise have demanded no recall at all.

**Result.** Simulated on 40 nodes without copies (`flooder --nodes 40 --duration-s 70 --measure-from-s 10 --fetch-load 0`), recall during the flood is 92 to 93%, where one node had left 97 to 100%. That misses the
checker's 95% in those seconds. With `--mirrors placed` it is 100%, but broad searches then get 79% of their expected results. Each is one seed.

One run of real processes proves nothing: it had debug builds on a machine at 99% CPU, and a harness that was 2.9 s late. Its recall beside the flooder was 88%, and it violated `PunctualHarness`, `Recall` and `BoundedNodes`.
[On a quiet machine](../promise-check.md#the-flooder-at-its-full-rate), 200 nodes had 100% with placed copies, and 75% without them.
