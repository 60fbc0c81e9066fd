# The question of `share add` showed at most 20 files

**Found by** a reading of the code, then reproduced by the test below.

**Symptom.** A terminal showed 10 flagged and 10 other files, although the manual promises each file. The comments of the eleventh flagged
file were not shown.

**Cause.** A limit on the length of the output.

**Fix.** It prints every file, with the flagged ones last, next to the question.

**Cost.** The command holds the whole preview in memory, and a large share prints many lines.

**Test.** `terminal::share_question_shows_every_file_and_the_flagged_ones_last`.
