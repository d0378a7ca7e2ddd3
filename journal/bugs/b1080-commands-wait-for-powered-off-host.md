# B1080: commands waited without end for a host that had lost power

- **Status:** fixed. It was a remainder of B1013.
- **Finder:** an independent tester (a model).
- **Symptom:** `repo gc --retention`, `repo purge` and `cluster recover` still ran 120 s after the called host in their subnet had stopped answering.
- **Cause:** The probes failed with `EHOSTUNREACH`, and every error but a timeout counted as an answer.
- **Fix:** An unreachable host or network counts like a timeout.
- **Tests:** `liveness::tests::unreachable_host_is_silent_and_a_refused_connection_is_not`. The tester's script, which needs network namespaces, is not in the suite.
