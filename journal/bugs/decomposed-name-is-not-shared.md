# `share remove` calls a file with a decomposed name not shared

**Found by** an independent test of the command line.

**Symptom.** A typed `й` did not match the same letter in a file name from a Mac, so the file stayed public.

**Cause.** An absent path was matched against decoded names, but not against other normalization forms.

**Fix.** Both are compared in form C.

**Cost.** None.

**Test.** `acceptance::file_with_a_decomposed_name_is_withdrawn_under_its_composed_name` in `vesna-store`.
