# B455: routes ignored `Idempotency-Key`

- **Finder:** an independent tester (a model).
- **Symptom:** Two `POST /tokens` with one key issued two tokens.
- **Cause:** Only the routes with receipts looked at the header.
- **Fix:** Every other route with an effect rejects it with 422.
- **Cost:** A client that sends the header with every request must omit it there.
- **Test:** `idempotency::route_with_an_effect_obeys_the_header_or_rejects_it`.
