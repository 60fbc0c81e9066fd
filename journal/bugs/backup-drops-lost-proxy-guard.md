# A backup hid the loss of the proxy

**Found by** an independent test of the operator's tools.

**Symptom.** After `config.toml` had lost its `proxy` line, a backup of it restored a node that dialed directly. The original would have
refused to start.

**Cause.** Only a start checked for that loss. A restore over such a file erased the marker too.

**Fix.** A start and an export read the file through one function, and a restore checks this computer's file.

**Cost.** A node whose file is lost must get one before it can be backed up.

**Test.** `operator::neither_a_backup_nor_a_restore_hides_a_lost_proxy`. Before, the export succeeded.
