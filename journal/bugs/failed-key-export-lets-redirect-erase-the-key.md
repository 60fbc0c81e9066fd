# A failed export let a redirect erase the only key

**Found by** an independent test of publishers' keys.

**Symptom.** `publisher export` failed on a full disk, and `publisher redirect` then erased the root key with status 0.

**Cause.** The node recorded the export when it returned the bytes, before the command had saved them.

**Fix.** The export changes nothing. The command confirms it, by key, after the file is durable.

**Cost.** A program that exports through the API must call `POST /api/publishers/confirm-export` before a redirect.

**Test.** `collection_lifecycle::redirect_erases_no_key_whose_export_has_failed`. Before, the redirect succeeded.
