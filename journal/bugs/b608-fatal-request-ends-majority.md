# B608: a request that crashes its replica can still end a majority (open)

- **Finder:** an independent tester (a model), as a part of B472. No such request is known.
- **Symptom:** With one replica down, a landing that aborts its replica is passed to a second one, which leaves two. By the code, the proxy and HAProxy repeat a read on more replicas, and do not share the landing's count.
- **Cause:** A node cannot tell a crash that the request has caused from any other kill.
- **Options, none built:** Stopping whenever the next loss would end the majority fails the requests in progress at each ordinary second kill. A node could instead record the request that it was executing at a panic, but not at a kill for memory.
- **Test:** `tests/known_bugs/run B608`, in which a preloaded library stands in for the defect.
