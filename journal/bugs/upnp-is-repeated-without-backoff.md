# UPnP was repeated for ever without an IPv4 default route

**Found by** a reading of the fix for [a start before the network](interfaces-of-links-were-sampled-too-rarely.md).

**Symptom.** A host with only an IPv6 default route tried again 10 s after each failure. With a route for IPv4 multicast, each attempt
sent a search to the LAN.

**Cause.** The wait for the route repeated the whole attempt.

**Fix.** Every 10 s, only the route is checked, which sends nothing. The attempt is repeated when it appears, or after 5 minutes.

**Cost.** A LAN with UPnP that comes up without a default route is noticed after up to 5 minutes.

**Test.** `test_host_without_an_ipv4_default_route_does_not_repeat_upnp_early` in `tests/nat`.
