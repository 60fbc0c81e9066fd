# The preview published a file whose box was empty

**Found by** an independent test of the page.

**Symptom.** The user checked a flagged file, turned on the option for all flagged files, unchecked that file, and pressed **Share**. Its box was empty, and a friend downloaded it.

**Cause.** Unchecking a file that had been checked by hand only took it off the list of included files, on the assumption that the node would then leave it out. The row's state did not change, so nothing corrected the box.

**Fix.** Unchecking always excludes the file, and after every click the box shows the selection.

**Cost.** Such a file is listed as withdrawn instead of unreviewed.

**Test.** "a flagged file that is unchecked again stays out, whatever the option says", in `tests/browser/preview.test.js`.
