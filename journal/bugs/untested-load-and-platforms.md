# The full peak and some platforms were never run (open)

**Found by** comparing the published runs with the promised load.

**What is missing.** The runs of 40,000 nodes had at most 1,600 downloads at once instead of 8,000, lasted 140 s, and used placed copies and
an earlier commit. Power loss and partition [pass on 300 nodes](../measurements/scale.md#outages-on-one-machine) but have no passing run on 2,000, and churn in the evening is not measured. Nothing ran on real
Windows, macOS, Firefox, a Snap browser, a suspended laptop, or real routers and modems.

**Why it stays open.** Those need a cluster and hardware that were not available. The simulator needs about 32 GB for 40,000 nodes.

**Since then.** The [full peak](../full-peak.md) has run once, with slowed clocks, and the player is tested in Firefox. The other platforms remain untested.

**Test.** None. No failure is known, so no test can be expected to fail.
