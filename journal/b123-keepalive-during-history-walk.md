# B123: a long history walk sent no keepalive

- **Finder:** an independent tester (a model).
- **Symptom:** With 1,000,000 commits, `deepen-since`, `deepen` or an old `have` got no byte for 14 to 16 s.
- **Cause:** Keepalives are side-band packets, which start with the pack. The generator also counted no work for a commit without changes.
- **Fix:** The request determines the first packet of a version 2 response, and two digits of a version 0 one. The server sends one of those bytes every 5 s
  until the response starts. Each commit counts as work.
- **Rejected attempts:** Considered only. `sideband-all` changes the framing of every response, and helps neither version 0 nor a client without it.
- **Cost:** After the first such byte, a refusal is an error packet instead of a 503.
- **Test:** `smart_http::keepalive::tests::sends_a_byte_in_each_interval_of_a_slow_response`.
- **Still open:** The bytes last for 65 to 100 s in version 2 and 10 s in version 0. A version 0 list or pack that needs a record (B148) gets none.
