# `friend restore` hung a script, and then skipped its question behind `runuser`

**Found by** two independent tests of the operator's tools and of the project's tests.

**Symptom.** A script that ran in a terminal waited at the new question of whether a restored friend stays an entry. After the first fix, a
user who typed the command behind `runuser` or `timeout` was not asked, and a removed entry had its role again.

**Cause.** That fix asked only if the command led its process group, which tells no script from a wrapper.

**Fix.** The question is asked whenever stdin, stdout and stderr are a terminal, as for the other commands. The test of the process group is
removed, since a leak is worse than a visible question.

**Cost.** A script in a terminal needs `--json` or `</dev/null`; the changelog has the step.

**Test.** `restored_friend_is_an_entry_again_only_if_the_user_agrees`, now without job control again, and
`script_that_reads_the_output_restores_a_friend_without_a_question`, which replaces a test of the process group.
