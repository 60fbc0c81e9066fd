# The key of an added link lists a false name first (a limit of the design)

**Found by:** a review of the code. A collection that a maintainer adds can list another's file under a false name or size, or fill the
planned size.

**Cause.** A file keeps its first description, and a collection's entries are its key's claims.

**Fix.** None. If the last description won, that key could rename any listed file every night. The maintainer has no content, so
nothing shows which name is true, and a size can be proved only while a holder is online. A limit for each link would refuse a large
honest archive.

Preferring `--files` to a link is no fix either, since its lines are search results. An honest link followed by a forged result gives the
maintainer the same input as the test, with the names exchanged. Any rule fails one of the two, and that one would let strangers rename files.

The maintainer corrects an entry with `catalog remove` and `catalog add --files PATH --withdrawn`.

**Tests.** `known_issue_key_of_an_added_link_lists_a_file_under_a_false_name_first` in `end_to_end/mirror_faults.rs`.
