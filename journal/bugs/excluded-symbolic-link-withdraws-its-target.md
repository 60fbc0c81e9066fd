# Excluding a symbolic link withdrew its target, with status 0

**Found by** an independent test of the operator's tools.

**Symptom.** `share add SHARE --exclude SHARE/latest.mp3` withdrew the episode, and reported a success.

**Cause.** The path is resolved, and a link itself is never offered.

**Fix.** The target is still withheld, since the user may have meant its content. `--exclude` then names it and exits with status 1, and
`share remove` names it. Refusing the request was rejected: in an existing share, that leaves a private file offered.

**Cost.** A script that excludes a link on purpose must name the target.

**Test.** `input::withdrawal_of_a_symbolic_link_withholds_and_names_its_target`.
