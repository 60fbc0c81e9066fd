# A result was "also named" by its own name

**Found by** a trial of the page.

**Symptom.** If one holder sent a file's directory and another did not, the result listed its own name as another one.

**Cause.** Only the whole paths were compared.

**Fix.** The bare name of the result is no other name either.

**Test.** `searches::results::tests::own_name_without_its_directory_is_no_other_name`.
