# B115: a proxied long poll restarted its wait

Found by an independent tester (a model).

- **Symptom.** After a failover, a poll lasted up to twice `wait_seconds`.
- **Cause.** Each attempt sent the same query, and each local retry took a new deadline.
- **Fix.** A peer request has the time that the poll has waited, and the replica subtracts it.
- **Cost.** A header in peer requests (protocol 4).
- **Test.** `proxied_requests::long_poll_keeps_its_deadline_after_a_failover`.
