# A restore turned IPv6 on

**Found by** an independent test of the fixes of the operator's tools.

**Symptom.** `listen = "0.0.0.0:…"` became `[::]`, which can bypass a VPN that has only IPv4.

**Cause.** Every unspecified address counted as no choice.

**Fix.** The narrowest of the backup's and this computer's addresses holds, unless `--listen` names one.

**Cost.** A backup from a computer without IPv6 stays without it until `listen` is changed.

**Test.** `operator::port_alone_does_not_enable_ipv6`. Before, the address was `[::]`.
