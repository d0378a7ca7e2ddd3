# B774: a command did not try its next URL after a 502 for a read

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Behind nginx, a command failed without an effect if a node died during one of its reads.
- **Cause:** The client repeated a `GET` after a broken connection, but not after the 502 or 504 by which a balancer reports one.
- **Fix:** It repeats a `GET` after both.
- **Cost:** A read that always gets 504 is sent five more times, each of which can take the balancer's timeout.
- **Tests:** `command_faults::repeats_a_read_on_the_next_url_after_a_bad_gateway`.
