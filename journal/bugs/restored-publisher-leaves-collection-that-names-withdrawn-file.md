# After a restore, the stable link went on naming a withdrawn file

**Found by** an independent test of deposits and mirrors.

**Symptom.** The adopted edition was neither withdrawn nor superseded.

**Cause.** It had no origin.

**Fix.** Its signed description identifies its successor. Its members are unknown, so any withdrawal hides it.

**Cost.** After a restore, one withdrawal hides all adopted collections, until each is made and released again.

**Test.** `deposit_withdrawals::restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it`. Before, all three files stayed
released.
