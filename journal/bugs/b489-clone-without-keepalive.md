# B489: a depth-1 clone got no keepalive in its queue or during a snapshot update

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Git aborted with "Operation too slow" behind 400 stalled clones, and while a snapshot encoded 40 files of 8 MB.
- **Cause:** The queue preceded the response. Only the blocking task sent keepalives, after each 64 objects, and never while it waited for a lock or a thread.
- **Fix:** The wait in the queue is part of the body, which starts after 5 s like that of any fetch. The body of every side-band pack inserts a keepalive at a packet boundary after 2 s of silence. An update reads the clock after each blob.
- **Cost:** A refusal after those 5 s is an `ERR` packet instead of a 503. A queued clone holds its pin. A client without gzip has the few keepalives of any fetch before its pack.
- **Tests:** `clone_keepalives::starts_the_response_of_a_clone_that_waits_in_the_queue`, and `keepalive::tests::inserts_keepalives_only_between_the_packets_of_the_pack`.
