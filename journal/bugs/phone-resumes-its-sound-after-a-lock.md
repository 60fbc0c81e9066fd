# A phone started its sound by itself after a lock

**Found by** an independent [trial of first use](../trials/first-use.md).

**Symptom.** **Lock this page** silenced a paired phone. When the computer was unlocked a minute later, the phone played on, with nobody at it.

**Cause.** A lock closes the port, so the phone took it for an outage, [after which it goes on](player-stays-silent-after-a-lost-network.md).

**Fix.** `POST /api/playback` answers with the number of locks since the start. If that has changed, a player that returns by itself waits for Play.

**Cost.** A paired phone can count the locks, each of which it could already observe as a closed port.

**Test.** `the phone stays silent after a lock, until Play is pressed` in `tests/browser/devices.test.js`.
