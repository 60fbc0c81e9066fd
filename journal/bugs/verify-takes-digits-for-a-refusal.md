# `friend verify` took typed digits for a refusal

**Found by** an independent [trial of first use](../trials/first-use.md).

**Symptom.** The user typed the safety number at the question, as the help seemed to suggest, and was advised to remove the friend. Without a terminal, the help showed a default for a required argument.

**Cause.** Any answer but a yes was a no.

**Fix.** The question is repeated until it gets a yes, a no or an empty line. The help says that the default needs a terminal.

**Test.** `verify_asks_again_after_digits`.
