# An entry's rate includes its download limit

**Problem.** An entry with `download_limit_kbit = 2000` announced its uplink of 501 Mbit/s and stayed active. All that it forwards must first arrive, so a
download was 60 times slower than through the other entry.

| Option | Result |
| --- | --- |
| Switch entries when circuits are slow | Rejected. A source could throttle a circuit, force a switch, and intersect the clients of both entries. |
| Count the limit in the relay's holds too | Not done. That changes the flood, and needs its own measurement. |
| **Announce the lower of the uplink and the limit** | The client switches by the existing rule. The status has the same format. |

Friends learn the limit, of which flow control already showed them their share. A liar gains nothing: it could always announce any rate.

**Test.** `entry_with_a_download_limit_gives_way_to_one_without`.
