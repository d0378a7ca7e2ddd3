# B1010: full replicas of 0.6.0 refuse the erasure of an upgraded node

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** With 1/32 of the disk reserve left on three replicas of 0.6.0, an erasure through an upgraded node gets 504 and then 503. Through a node of 0.6.0 it succeeds. With an eighth of the reserve, both succeed.
- **Cause:** By the code, the transaction of a horizon also writes `refs/.lock`, which 0.6.0 does not exempt from the reserve. Above 1/16 of the reserve, a replica still gives a deciding vote.
- **Options, none built:** Proxy the request to a replica of 0.6.0 while one runs.
- **Tests:** `tests/known_bugs/admitted_0_8/full_replicas_of_earlier_release_refuse_erasure.py`.
