# `mirror import` skipped a title that starts with an ellipsis

**Found by** a trial of mirrors.

**Symptom.** The recordings below `...И справедливость` were not imported, and the notice advised a separate import even of a recycle bin.

**Cause.** Every name that starts with a dot counted as hidden.

**Fix.** An import reads a directory whose name starts with three dots and goes on. The notice says what was not read, and advises nothing.

**Rejected.** Reading every hidden directory, which would serve what the user has deleted or hidden, and walk each snapshot of a file server. The same change for shares, since `--auto` would then publish files that it has left out so far.

**Test.** `mirror_import::import_reads_a_directory_whose_title_starts_with_an_ellipsis`. `import_names_each_hidden_directory_…` now uses the name `.архив`, with the same assertions.
