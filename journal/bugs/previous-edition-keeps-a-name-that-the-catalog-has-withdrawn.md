# Mirrors served a withdrawn name in a programme's previous edition

**Found by** an independent test with an archivist's tasks.

**Symptom.** After `catalog remove` and `catalog add`, `collection show` of the superseded edition printed the name.

**Cause.** A catalog lists two editions of a link, and its maintainer did not keep their contents.

**Fix.** A superseded edition is withdrawn with a name that both the catalog and its successor have given up. If the current edition names a withdrawn file, the review asks.

**Cost.** Until a mirror has copied the successor, it does not serve the link. The maintainer stores each listed collection.

**Test.** `edition_that_names_a_removed_file_is_outdated_and_leaves_with_its_successor`.
