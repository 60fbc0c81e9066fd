# A data directory on exFAT was readable by every user

**Found by** an independent test of the operator's tools.

**How it showed.** With exfat-fuse's defaults, the identity and the API's token had mode 0777, and no command said so.

**Cause.** Such a file system accepts `chmod` and ignores it, and the mode was not read again.

**Fix.** The mode is read again. A new node, or a restore into an empty directory, is refused unless it is 0700, and the error names `umask=077`. An existing node also opens
if a directory above it keeps other users out, as `/media/USER` does, so that an upgrade stops only a node that is exposed.

**Cost.** An exposed node does not start until its disk is mounted again or its directory is moved. While it waits for its passphrase, its `api.json` is still readable. That token opens the wipe, and no data.

**Test.** `test_data_directory_that_other_users_can_read_is_refused` in `tests/disk`.
