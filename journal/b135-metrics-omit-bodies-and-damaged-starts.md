# B135: no metric showed a response body or a damaged start

- **Finder:** an independent tester (a model).
- **Symptom:** a fetch of 6.3 s counted as 0.023 s. A node discarded its damaged data at a start, and no alert fired.
- **Cause:** the only duration ended with the response headers. The corruption counter belonged to the new, empty storage.
- **Fix:** `refquorum_http_response_duration_seconds` ends with the body. The new storage records the time of that start, which
  `refquorum_damaged_start_time_seconds` exports and `RefquorumDataDamaged` uses.
- **Cost:** one more histogram update per request, and one allocation per streamed or large response.
- **Tests:** `metrics::measures_a_response_until_the_end_of_its_body`, `disks::rebuilds_a_damaged_log_and_a_damaged_index`.
