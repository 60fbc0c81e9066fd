# A version for each stored format

**Problem.** One version byte covered five formats, and a lower one was reported as damage. Raising it for one document would have
made every other file of a user unreadable.

| Option | Verdict |
| --- | --- |
| Only `#[serde(default)]` | Enough for a new field, and used for that. It cannot turn a list into an object, which friends and shares needed. |
| A Rust type for each old version | Exact, but every nested type must be frozen too, across three crates. |
| **A list of `fn(Value) -> Option<Value>` for each document** | Chosen. The version is the list's length, so it cannot be forgotten, and the migration lives beside its owner. |
| Rewrite all files at the first start | Rejected: a full disk would stop the upgrade. A document migrates in memory, and keeps its version until it is next saved. |

The version byte is outside the checksum. With one version that was harmless; with migrations, a flipped bit would run one twice. From
version 2 on, the version is part of the seal's label.

## The fixture

`tests/fixtures/0.1.0.tar.gz` (62 kB) has two befriended nodes that the released binary wrote, one with a passphrase.

- Stored paths are absolute, and half of them are encrypted, so they cannot be rewritten. Tests take turns at `/tmp/vesna-fixture`.
- Git keeps no modification times, and the index compares nanoseconds. A POSIX tar file keeps them.
- "Nothing is hashed again" is tested by the bytes of the trees, whose nonce is random. A counter could be reset by a restart.
- The first resume test compared received bytes with the file's size. Retransmissions would make that depend on load, so each node now
  recovers its chunks while its only friend is stopped.

## A missing file

A deleted `friends.vesna` looked like a node without friends, and a deleted identity let `init` erase everything else. Writing empty
documents at `init` does not cover old directories, where absence is legitimate. A manifest would be one more encrypted file to keep
consistent, and could not vouch for the passphrase file. Each irreplaceable file now gets an empty marker when it is first written or
read. A directory of 0.1.0 is protected from its first start on.

## The second fixture

`tests/fixtures/12702c6.tar.gz` (237 kB) has a publisher, a mirror and a listener. Encrypted copies and partial downloads do not compress,
so the mirror copies only files of 20 kB, and downloads are paused after their first chunks.

- Under a download limit of 400 kbit/s the mirror copied nothing in two minutes. The limit is now set only after the mirror has stopped.
- The trees cannot show that nothing is hashed again. That release stores inode numbers, which extraction changes, so it hashes its own
  fixture again too.
