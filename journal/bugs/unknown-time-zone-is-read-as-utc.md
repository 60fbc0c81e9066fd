# An unknown time zone was read as UTC, and a renamed one was refused

**Found by** independent tests of publishing and of the page.

**Symptom.** With `TZ=posix/America/New_York`, `publish --at 18:00` released an episode five hours early. In a browser in `Europe/Kyiv`, the page could not publish at all on a system without the zone's former name.

**Cause.** The time library treats a zone that it cannot find as UTC. Browsers report `Europe/Kiev`, and the node looked only in the system's database.

**Fix.** `parse_time` refuses a time that needs an unknown local zone; `now`, a duration and a time with its own zone still work. A name that the system lacks is looked up in a database inside the program.
Using only that one was rejected: its rules age with the program, and a changed offset would release an episode an hour early.

**Cost.** The program is larger by the bundled database, which is read only for such a name.

**Test.** `time_is_read_in_the_users_zone_or_refused` and `unknown_local_zone_refuses_only_the_times_that_need_it`.
