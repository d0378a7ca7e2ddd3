# B870: behind HAProxy, the GETs in progress on a killed node failed

- **Status:** fixed before any release had it.
- **Finder:** an independent tester (a model), in the fix of B608.
- **Symptom:** All six long polls on the node got 502, although HAProxy had repeated them on the next node before.
- **Cause:** `retry-on` had lost `empty-response`, so that a read which crashes its node would reach no other.
- **Fix:** That change is undone. Kills are ordinary, whereas no such read is known.
- **Cost:** HAProxy would send such a read to up to four of its primary nodes, of which the file has two, which is a remainder of B608.
- **Tests:** `load_balancing::haproxy_repeats_a_read_whose_connection_breaks`.
