# The full peak after the changes to waiting, admission and searches

## The question

The [backlog](backlog.md) and [admission](full-line.md) were designed on lines with one bottleneck, and measured on at most 1,600 nodes. At the full peak, a route has about 9 relays, a fifth of
the fast lines are full, and the network is at its capacity. A gate that closes wrongly, or a longer backoff after an outage, would show only there. One machine holds about 300 such nodes.

**With 40,000 real nodes and 8,000 running downloads, do the five promises hold through the loss of the busiest relays, and are fetches as fast as [before](relay-outage.md)?**

The earlier run needed 128 machines of 8 cores at a dilation of 5, with 88% CPU on the busiest, so no smaller cluster answers it. The list of the busiest relays comes from an earlier run on the same
network. So a short run without a fault comes first, which also shows a regression while there is time to fix it. A rehearsal on 4 machines checks the commands.
