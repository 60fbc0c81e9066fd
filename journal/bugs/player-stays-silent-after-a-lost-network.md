# The player stayed silent after its network had returned

**Found by** an independent test of the page.

**Symptom.** A paired phone lost its network for 7 s, and the recording stopped until Play was pressed.

**Cause.** The player drops its buffer when the node does not answer, since the node may have been wiped. Nothing started it again.

**Fix.** It goes on from its position if the node answers for the file within five minutes. It still stops meanwhile, since a page cannot tell an outage from a wipe.

**Cost.** One request a second during the outage.

**Test.** `the phone goes on playing from its position when its network returns` in `tests/browser/devices.test.js`.
