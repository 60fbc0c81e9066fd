# A request during an unmount was saved on the system disk

## Found by

An independent test of the fixes of downloads.

## Symptom

With the download directory's disk absent, a new request recreated the directory below the mount point.

## Cause

The mount point was read only at the request.

## Fix

A request is refused if its nearest existing directory is empty, is no mount point, and has recorded downloads of another device below it. A
disk without any recorded download is not recognized.

## Cost

None.

## Test

`download_is_not_saved_below_an_unmounted_disk` in tests/disk/cases/downloads.sh. Before, the request was completed. That case also failed
in the full suite, because its names `unplugged` and `stick` were those of other cases. They are changed, and a node that cannot be created
is now reported.
