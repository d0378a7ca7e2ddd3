# B520: a slow upload kept a drained seat

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A drained node did not remove a group while it received the stream of a slow upload, so the purges of that group's other repositories got 504.
- **Cause:** The receiver of a pack stream holds its replica for as long as the client takes, and a group is removed only when none of its replicas is in use.
- **Fix:** The receiver ends the stream within 500 ms of the loss of its seat. The push continues with the other streams. Its coordinator holds no replica during the upload.
- **Cost:** One timer per received stream.
- **Tests:** `pack_streams::removes_a_drained_seat_during_an_upload`.
