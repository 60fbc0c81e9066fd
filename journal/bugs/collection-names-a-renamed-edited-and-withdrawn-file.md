# A collection named a file that was renamed, edited and withdrawn

**Found by** an independent test of the command line and the API.

**Symptom.** The collection stayed `incomplete`, and a stranger read the file's old name and hash.

**Cause.** The withdrawal marked neither the listed path nor the listed content.

**Fix.** A scan links each edit of a listed file to the listed content. A collection is outdated if that content is gone and one of its
edits is withdrawn. Making every incomplete collection outdated at any withdrawal in its directory was rejected, since an unrelated memo
would end the offer.

**Cost.** A new verdict `Edited` in `restrictions.vesna`, which expires 90 days after its files. Edits from before the upgrade are not
linked.

**Test.** `collection_lifecycle::withdrawing_a_renamed_and_edited_file_makes_its_collection_outdated`. Before, the state was `incomplete`.
