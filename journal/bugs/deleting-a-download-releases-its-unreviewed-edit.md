# Deleting a download released its unreviewed edit

**Found by** an independent test of the sketches.

**Symptom.** The edit was offered at its next retag.

**Cause.** Its marks were on the download's decision, which expired because no file had the exact content.

**Fix.** A withheld entry with a `SuspectedContent` mark keeps the decision, as an exact copy does.

**Cost.** The download's keyed hash stays in the record for as long as that edit is withheld, and for 90 days more.

**Test.** `unreviewed_edit_stays_so_after_its_download_is_deleted` in `similar_files.rs`.
