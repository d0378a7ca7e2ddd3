# B112: The first request to a large idle repository was refused

- **Finder:** an independent tester (a model).
- **Symptom:** After 80 idle seconds, a read of a repository with 1.8 million refs got `no quorum`.
- **Cause:** The peers load their replicas when the first barrier arrives, and that time counted against the read's timeout of 1.5 s.
- **Fix:** A loading peer answers each barrier with `Loading`, which restarts the timeout of the waiting reads, for up to 30 s. Every write begins with a read.
  Without a responsive majority, a read is still refused after 0.5 s.
- **Rejected:** Asking the peers after a timeout whether they were loading: at overload, every failed read would send four more requests.
- **Cost:** One new peer message.
- **Test:** `replica_host::table::tests::read_waits_for_peers_that_load_longer_than_the_request_timeout` in `refquorum-cluster`.
