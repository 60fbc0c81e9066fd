# `get --only` failed although it had saved its file

**Found by** an independent test of the clients.

**Symptom.** After a collection was paused or cancelled, `get LINK --only PATH` saved the file, but exited with status 1 and printed no
path. It did the same while another file had no holder.

**Cause.** `get` judged the state of the whole collection, which the unselected members determined.

**Fix.** It succeeds if all selected members are completed, and the collection has the state of another member. The node checks signed
names only for a completed collection, so `get` still fails if another file has the listed path of a selected one.

**Cost.** One more read of the list before a failure. In that name conflict, the error names the collection's state and not the file.

**Test.** `selection_succeeds_while_another_file_is_waiting_paused_or_cancelled`.
