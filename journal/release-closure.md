# What a release takes with it

Each row of a manifest has its own timing, and a list only waited for its members. So an edition with a confirmed time waited for a correction or a redirect that nothing brought
forward, while its predecessor was deleted.

**The rule.** A due edition is released in one transaction with what its stable link needs. An edition stays until its successor can be reached.

| Option | Verdict |
| --- | --- |
| The depositor gives corrections and redirects the time of the next episode | Rejected. Old custodians would follow it, but each cancellation would have to take that time back. |
| A new field that names what an edition needs | Rejected. Rows are authenticated in their wire encoding, so it would break the wire. |
| The custodian computes the closure from the rows that it has | Chosen. An old custodian keeps the link online with the old edition, and releases the rest with its schedule. |
| A redirect takes only the editions that it names | Rejected. A publisher who was offline does not know which edition is served, so the link could go back to an older one. |
| The custodian stops serving superseded editions | Rejected. A catalog may list one, and a listener may be fetching it. They only lose their search terms. |
