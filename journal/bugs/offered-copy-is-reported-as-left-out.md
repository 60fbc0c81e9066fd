# An offered copy was reported as left out

**Found by** an independent test of the library.

**Symptom.** After `share add` of a withdrawn file, its copy with a private name was offered, while that command, `share omitted` and
`status` listed the copy as left out.

**Cause.** A withdrawal applies to content, so naming one file offers each copy. The walk had recorded the copy's reason before the grant
was applied, and no scan followed.

**Fix.** A scan whose jobs have ended a reported restriction is repeated before its report is published. The manual now says that the copies
are offered too. Withholding them would need restrictions by path that follow moves and copies, which the record does not have.

**Cost.** One more walk in that case.

**Test.** `similar_files::copy_is_reported_as_left_out_only_while_it_is_not_offered`.
