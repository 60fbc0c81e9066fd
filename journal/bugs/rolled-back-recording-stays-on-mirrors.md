# A recording stayed on a mirror that was off during a rollback

**Found by:** an independent test of recent fixes. After `catalog remove` and `catalog restore HASH`, or that restore twice, a mirror that
had skipped the edition in between went on offering the recording.

**Cause.** Since cc0ac24 a mirror keeps a recording that leaves without a withdrawal. A restore discarded the withdrawals of the edition
that it replaced, and a rollback to an edition with a dropped slot recorded none.

**Fix.** A restore repeats the withdrawals of the node's current edition for the files that it does not list. An earlier dropped slot no
longer exempts a rollback. Cost: 12 or 24 bytes of the catalog for each such file.

Two exceptions protect only copies. A rollback that itself drops a shard withdraws no listed file, since that shard may list it. And
`catalog restore LINK` repeats nothing if there is a dropped slot, which may have listed a withdrawn file again.

**Tests.** `end_to_end/catalog_rollback.rs`.
