# Renaming the data directory lost the downloads in it

**Found by** an independent test of the operator's tools.

**Symptom.** They became `missing`, and the wipe left them.

**Cause.** The list and the records have absolute paths.

**Fix.** The list stores the data directory's path. When that differs, the start and the wipe move every path below it, unless its file
was left behind. The records are flushed first, so a crash repeats the step.

**Cost.** One optional field in `requests.vesna`.

**Test.** `edition_files::downloads_move_with_the_data_directory`. Before, they were not `completed`.
