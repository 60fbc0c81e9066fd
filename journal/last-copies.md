# Only a command ends a copy that may be the last

Five bugs had one cause: a measurement or an absence authorized a deletion. Free space evicted a mirror's copies, a name made a file the node's, a key that the database
lacked left its second copy, and a custodian's "no such deposit" erased the publisher's record.

**The rule.** A complete copy of a file, its key and its record end by a command that names them, a lower quota, or a signed withdrawal after its grace period.

| Option | Verdict |
| --- | --- |
| Evict for a full disk only while the free space rises | Rejected. It ends the case of snapshots, but any program that fills the disk still deletes recordings. |
| Let no deposit evict a mirror's copies | Rejected. A full mirror could then take no deposit, or would exceed its quota. `deposit accept` is a command that gives away a bounded part of the quota. |
| Keep replaced editions and shards on a full disk too | Rejected. They have a signed successor, an edition may have 8 MiB, and they may use the disk's last space. |
| Pass a cause of deletion to the store | Not built. The store cannot check a cause, so the type would only repeat what its caller believes. The models check the outcome instead. |
| Prove a copy by its header | Rejected. A copy with a damaged header would stay, and keep a new mirror from starting. Its name is proof enough. |
