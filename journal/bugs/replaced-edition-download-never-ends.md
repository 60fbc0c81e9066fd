# A download from a replaced edition never ended

**Found by** an independent test of the page.

**Symptom.** "Download the rest", or Download in a list that was open, waited for ever after the publisher had issued an edition.

**Cause.** Both fetched the old list by its hash, which the publisher no longer offers.

**Fix.** The rest is read from the list that the library already stores. If the list that the page shows does not arrive in 3 s, the
page looks up the link and requests the files from its successor. Always using the stable link was rejected, since each click would
wait 8 s.

**Cost.** None.

**Test.** `edition_files::rest_of_a_replaced_edition_is_fetched` and `tests/browser/replaced-edition.test.js`. Before, both timed out.
