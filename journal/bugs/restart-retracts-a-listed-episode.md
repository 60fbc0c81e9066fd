# A restart moved a listed episode among the retracted ones

**Found by** an independent test of downloads and editions.

**Symptom.** After the user had retagged `01.mp3`, each restart moved the intact `01 (2).mp3` into `News (retracted)`.

**Cause.** A start takes each record for intact until it is checked. So the edited file became the member again, and the intact one an unlisted file under a numbered signed name.

**Fix.** A numbered copy of listed content is not retracted, and a member that loses its file takes such a copy.

**Cost.** None.

**Test.** `programme_identity::restart_keeps_the_intact_copy_of_an_edited_episode`.
