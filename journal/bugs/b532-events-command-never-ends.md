# B532: `refquorum events` never ended on a busy feed

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** At 60 updates a second, the command was still printing after 40 s.
- **Cause:** Only an empty page marked the end, and it needs a far round trip without a change.
- **Fix:** A page has `is_end`, which is true once the cursor has passed the ends that the logs had after the request began. The command stops there.
- **Rejected option, not measured:** Stopping at a short page would end early, because duplicates and filters shorten pages.
- **Cost:** The last page of a request without `wait_seconds` takes one more round trip to the farthest replica if it has events.
- **Tests:** The integration test `events::command_stops_at_the_end_of_a_busy_feed`.
