# A shared collection served a later edition without its new files

**Found by** an independent test of downloads and editions.

**Symptom.** A third node got the new list, and not its new episode.

**Cause.** Every new download was recorded as not shared.

**Fix.** A new member joins the library if its collection is signed and its own directory is a share. A share above that directory does
not suffice, and neither does an unsigned update, which anyone can make.

**Cost.** None.

**Test.** `edition_files::shared_directory_of_a_signed_collection_offers_the_files_of_later_editions`. Before, it timed out.
