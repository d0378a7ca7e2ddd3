# B3: a purge ignored its body

- **Finder:** an independent tester (a model).
- **Symptom:** `{"deleted_only": true}` as a body purged the live repository.
- **Cause:** Handlers without a body never looked at it.
- **Fix:** The dispatcher rejects any field on a route that does not declare a body. It also rejects a repeated query parameter, of which only the first was read.
- **Cost:** Such requests get 422. An empty body, `{}` and `null` still pass.
- **Test:** `outcomes::rejects_input_that_a_route_would_ignore`.
