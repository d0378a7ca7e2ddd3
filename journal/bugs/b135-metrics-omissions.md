# B135: metrics omitted response bodies and damage at a start

- **Finder:** an independent tester (a model).
- **Symptom:** a slow clone and a discarded data directory showed in no metric.
- **Cause:** the duration ended at the response headers, and the count of corruptions began with the new storage.
- **Fix:** `refquorum_http_response_body_duration_seconds`, and a start that moves its storage aside counts one corruption.
- **Cost:** one allocation and one observation per response. Not measured.
- **Test:** `damaged_objects::metrics_show_damage_at_a_start_and_the_duration_of_response_bodies`.
