# B123: a long history walk sent no keepalive

- **Finder:** an independent tester (a model).
- **Symptom:** With 1,000,000 commits, `deepen-since`, `deepen` or an old `have` got no byte for 14 to 16 s.
- **Cause:** Keepalives are side-band packets, which start with the pack. The generator also counted no work for a commit without changes.
- **Fix:** A response that has not started after 5 s is sent with gzip encoding, with an empty block every 5 s. For a client without gzip, the server sends
  one byte at a time of what the request determines: the first packet in version 2, and two digits in version 0. Each commit counts as work.
- **Rejected attempts:** Considered only. `sideband-all` changes the framing of every response, and helps neither version 0 nor a client without it.
- **Cost:** After the first keepalive, a refusal is an error packet instead of a 503. Such a response is copied once more, for its gzip blocks.
- **Test:** `smart_http::keepalive::tests::sends_a_byte_in_each_interval_of_a_slow_response`.
- **Limit:** Without gzip, the bytes last for 65 to 100 s in version 2 and 10 s in version 0. The protocol has nothing else that every client ignores.
