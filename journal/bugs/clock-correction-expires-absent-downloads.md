# A corrected clock removed absent downloads from the list (ended in 0.3.0)

**Found by** an independent test with a wrong clock.

**Symptom.** A node started 400 days behind while its download disk was unplugged. When the clock was corrected, the downloads left the
list.

**Cause.** The start of the absence was taken from the wrong clock, so the correction counted towards the 90 days.

**Fix.** An absence starts no earlier than the presence before it. In its first 24 hours in one run, it is also measured by the monotonic
clock, and a step of the clock moves its start.

**Cost.** A suspend in those 24 hours prolongs the retention by its length. If the node restarts before the correction, only the first rule
applies.

**Test.** `restrictions::clock_correction_does_not_expire_a_download_on_an_absent_disk`.
`known_issue_clock_correction_after_a_restart_expires_a_download_on_an_absent_disk` shows the open case.
