# A correction that `--only` had skipped was never fetched

## Found by

An independent test of the fixes of downloads.

## Symptom

The corrected file was retracted, and no later plain `get` fetched its replacement.

## Cause

The correction was not selected, and counted as declined from then on.

## Fix

The correction of a kept file is fetched with every selection. The random test of editions then showed that a member which was stopped while
being saved counted as altered, because its last bytes were not flushed, and ended under its old name. It no longer does.

## Cost

`--only` may fetch more than it names.

## Test

`edition_files::selection_of_other_files_still_fetches_a_correction`. Before, the correction was absent.
