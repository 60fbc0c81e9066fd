# The first scan after an upgrade offered an edited download

**Found by** an independent test of the sketches.

**Symptom.** A retagged copy that was made before the upgrade was offered.

**Cause.** Missing sketches were computed after the scan, and a file is compared only once.

**Fix.** A scan with new files first indexes the changed downloads and computes the missing sketches.

**Cost.** After an upgrade, new files wait until the downloads are read. Known files do not.

**Test.** `download_without_a_sketch_is_read_before_a_new_file_is_offered` in `similar_files.rs`.
