# `collection create` left out a download with status 0

**Found by** an independent test of downloads and editions.

**Symptom.** A report that had come through Vesna was copied into the programme, and was silently absent from the edition.

**Cause.** Only the reasons that sort before `withdrawn` counted, and only among the first 10 omissions.

**Fix.** Downloads count too, and so do symbolic links to recordings. The list is filtered before it is cut.

**Cost.** A directory with unshared downloads gives status 1 until they are shared or withdrawn.

**Test.** `collection_lifecycle::nightly_command_fails_if_the_episode_is_a_download`. Before, the status was 0.
