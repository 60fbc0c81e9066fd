# The API ignored a mistyped field

**Found by** an independent test of the operator's tools.

**Symptom.** `POST /api/shares/add` with `excludes` for `exclude` returned 200 and offered the private files. `allcopies` and `ouput` were
ignored too.

**Cause.** Most request types did not refuse unknown fields.

**Fix.** Every request type refuses them. A download's item also takes the fields of a search result. The file descriptions inside
`catalogs/add` and `publishers/revoke`, and query strings, still ignore others.

**Cost.** A client that sent surplus fields gets 400.

**Test.** `input::unknown_field_of_a_request_is_refused`, and `input::search_result_is_a_download_item` for what must still work.
