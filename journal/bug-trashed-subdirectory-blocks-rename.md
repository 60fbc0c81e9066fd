# A trashed subdirectory keeps a renamed collection from being followed (open)

**Found by** an independent test of the fixes to restores.

**Symptom.** An episode is moved into a new subdirectory, which is trashed, and the collection is renamed. The next edition is saved under
the old name, with that episode.

**Cause.** A regression of ad4a387: `is_trashed_directory` takes any trashed directory for the collection's.

**Fix.** None was tried. A test of the name would [save editions in another directory](bug-trashed-collection-adopts-another-directory.md)
after a rename.

**Cost.** None.

**Test.** None yet.
