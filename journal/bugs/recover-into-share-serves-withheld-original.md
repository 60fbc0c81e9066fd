# `deposit recover` into a share published a withheld original

**Found by** an independent test of the operator's tools.

**Symptom.** The original of a redacted file was served again 10 s after its recovery into a shared directory.

**Cause.** The library listed the content again, which ends its withholding.

**Fix.** The command refuses a path in a share for a withheld file.

**Cost.** To publish such a file again, the user recovers it elsewhere and moves it.

**Test.** `deposit_commands::withheld_file_is_not_recovered_into_a_share`. Before, the command succeeded.
