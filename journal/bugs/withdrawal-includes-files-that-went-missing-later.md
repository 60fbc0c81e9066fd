# A withdrawal included files that went missing while its dialog was open

**Found by** a reading of the code, then reproduced by the test below.

**Symptom.** **Withdraw the missing files** also had the custodian delete the only copies of files that went missing after the dialog had
opened.

**Cause.** The request named no file.

**Fix.** The dialog reads the missing files, shows their number, and sends their hashes as `confirmed_hashes`. If another file is missing,
the node withdraws nothing and says so. `deposit withdraw --missing` asks no question, and is unchanged.

**Cost.** Opening the dialog fetches the whole list of deposited files.

**Test.** "a file that goes missing while the dialog is open is not withdrawn" in `deposits.test.js`.
