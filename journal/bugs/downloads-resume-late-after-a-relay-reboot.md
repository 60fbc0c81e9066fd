# Downloads resumed late after a relay's reboot

**Found by** an independent test of routes and transfers.

**Symptom.** A relay with 200 downloads was down for 100 s. 95% of them advanced only 16 to 17 s after its return, against a promise of 10.

**Cause.** After 40 attempts, about 70 s, a route that reported `LinkDown` was retried every 8 to 20 s. Repeated locators leave at only
four a second.

**Fix.** That interval is 2 to 5 s.

**Cost.** Four times as many opens and errors on a route whose link stays down, until it expires after 10.5 minutes. That is half of
their rate in the first 70 s.

**Test.** In the simulator's `recovery.rs`: `downloads_move_within_10_s_of_a_relays_return_after_100_s`. Before, 145 of 158 did.
