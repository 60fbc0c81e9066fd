# A large backup was saved and could not be restored

**Found by** an independent test of the operator's tools.

**Symptom.** With 90,000 deposited files, `backup export` saved 155 MiB, which `backup import` called damaged. The page also called any other file damaged, and confirmed no saved backup.

**Cause.** The importer cut each file at 128 MiB without a word, and nothing read a backup back.

**Fix.** `backup import` reads any size, and the page names that command above 128 MiB. An export opens its result as the importer does, and compares the saved file. A manifest's row takes [half the space](upgrade-needs-five-times-the-space.md). A file that is no backup is called that.

**Cost.** An export decrypts once more. Backups have version 3, which release 0.3.0 refuses.

**Test.** `backup::backup_of_over_128_mib_is_imported`.
