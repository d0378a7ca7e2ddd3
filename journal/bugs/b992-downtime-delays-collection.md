# B992: after a downtime of three replicas, a collection with a retention above 0 is refused (open)

- **Finder:** a developer (a model), by reading the code.
- **Symptom:** After three replicas have each been down for over 30 s, `repo gc --retention T` gets 503 if a value from before the downtime is dated older than `T`, but lacks over 30 s of that age.
  A busy repository has such a value at any time, until `T` after the downtime. A retention of 0 is not affected.
- **Cause:** An age stands still while its replica is down, and a purge needs the age on three replicas.
- **Rejected, none built:** A purge by the dates lets wrong clocks delete retained values ([B251](../retention-by-running-time.md)). A success that keeps those values is a wrong answer. A longer wait only moves the limit, because a downtime has none.
  A returning replica could adopt the age of its peers only if three have it, which is the case that needs no fix.
- **Test:** `tests/known_bugs/erasure_0_8/downtime_delays_collection_with_retention.py`.
