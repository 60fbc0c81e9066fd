# A filter that resets connections got no label

**Found by** the developers, while [building the label](../filters.md#the-label).

**Symptom.** A link whose TCP connections were reset within seconds, again and again, was not reported as filtered.

**Cause.** Only a connection that had gone silent counted.

**Fix.** One that TCP ends without the friend's notice counts too. A reset before the link is up still looks like a closed port. The test also showed that the end of a dormant link that only answers pings
kept the label for 5 minutes, so those pings now count as proof that it works.

**Cost.** A proxy that keeps dropping connections gets the label too.

**Test.** `link_whose_connections_keep_being_reset_is_filtered`.
