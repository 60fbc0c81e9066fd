# A typed name did not match its decomposed form

**Found by** an independent test of the clients.

**Symptom.** `friend remove Андрей` denied a friend whose name was pasted in Unicode NFD, and a second friend could get that name.

**Cause.** Names were compared without normalization.

**Fix.** Friends' and publishers' names are compared in NFC. If two stored ones are then equal, the exact spelling selects one.
`get --only` had the same fault, and takes a listed path in NFC too. A collection that is already in the list of downloads keeps only
fingerprints of its paths, so there a path that mixes both forms must still be pasted.

**Cost.** None.

**Test.** `input::typed_name_matches_its_decomposed_form` and `typed_path_selects_its_decomposed_form`.
