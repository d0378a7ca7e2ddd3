# B220: a root write of a large repository hangs after the loss of the majority (open)

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** at 300,000 refs, a `PATCH` that was in progress when its node was cut off got 503 after 15 s, and once no answer within 56 s. No outcome was wrong.
- **Cause,** by the code: the majority is checked only when an attempt starts, and the timeouts of an exclusive write grow with the repository.
- **Attempts and test:** none.
