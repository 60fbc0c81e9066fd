# A holder's name for a file took a share offline, or failed the download

**Found by** an independent test of the core.

**Symptom.** A download named `vesna.lock` ended the offer of the shared directory that it was saved in. A recording that its first holder called `x.vesna-collection` failed as a damaged collection, at every later attempt too.

**Cause.** The lock file's name marks a data directory, which no scan enters. The holder's name became the request's label, and a label with that suffix counts as the user's expectation of a collection.

**Fix.** `sanitize_name`, through which every saved name and directory passes, gives the lock file's name a prefix. A request does not adopt a holder's name with that suffix, so the content decides.

**Cost.** A collection that is requested by its bare hash has no name in the list until it has arrived.

**Test.** `holders_name_has_no_meaning_to_the_node`.
