# The steps for an arrest save a revocation of the wrong key

**Found by** an independent test of the catalog's review.

**Symptom.** If `publisher redirect` failed, the next command saved the revocation of the root key as `working.revocation`. Using it ends every link for good.

**Cause.** `publisher revoke --output` took whichever key the node had, and only said which.

**Fix.** It saves a working key's revocation, and the root key's only with `--root`. It refuses the other case.

**Cost.** A script that saves the revocation of a key without a redirect needs `--root`.

**Test.** `revocation::saved_revocation_says_whether_it_ends_the_links`.
