# B109: SIGTERM cut off the responses that other nodes proxied

- **Finder:** an independent tester (a model).
- **Symptom:** A replica exited 0.1 s after SIGTERM, and the clones and downloads of another node failed.
- **Cause:** The node closed its peer connections once its handlers had returned, although responses were still in its buffers.
- **Fix:** After the requests of its clients, a node refuses new HTTP connections of peers, and asks each peer to close the others after
  their current response. It exits once they are closed, within the same 20 s.
- **Cost:** The exit also waits for transfers between replicas that are in progress, such as one pack of a seat copy. There is one new peer request.
- **Tests:** `rolling_restart::delivers_a_proxied_response_after_sigterm`.
