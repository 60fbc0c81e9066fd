# A scheduled episode is signed with another publisher's imported key

**Found by** an independent test of publishing keys.

**Symptom.** After `publisher import --replace`, a waiting publication signed the user's programme with the imported key. That ties two publishers together, and the
confirmed link never got the episode.

**Cause.** A publication used whichever key the node had at its time.

**Fix.** It stores the key of its link. `publish` signs only if that key, and that of the last edition, lead to the present one. Otherwise it is refused, or stays
overdue.

**Cost.** A publication has the optional field `key`.

**Test.** `programmes::imported_key_of_another_publisher_signs_no_episode`.
