# `catalog add` listed a file that was withdrawn while it ran

**Found by** a review of the causes of earlier bugs.

**Symptom.** `share remove` succeeded without a question while `catalog add` looked up its links. That command then signed an edition with the withdrawn name.

**Cause.** A catalog was compared with the library only after its signature.

**Fix.** A change skips each new file that the library excludes, and the user's edition that names one. The signature checks them again under the library's transaction lock. Only a file that was already withdrawn when the user named it is listed.

**Cost.** A collection with a file that the maintainer has withdrawn is listed without that file.

**Test.** `addition_skips_a_file_that_is_withdrawn_while_it_looks_up_its_links`.
