# Tests that depended on the machine's load

A developer (a model) examined these. No cause was in the system.

## `takes_the_lock_of_a_paused_coordinator_and_fails_its_update`

- **Cause:** The pause had to come between the Prepare and the promises, which left it about 0.3 s.
- **Fix:** Three peers stop reading in the middle of the Prepare until the coordinator is paused. The assertions are the same. It passed with a pause that was 0.4, 1 and 6 s late.
- **Limit:** Without the refusal of [an Accept after the deadline](leads-availability.md), it passed six of six runs. The reliable test of that rule is the one in the simulation.

## `repeats_a_pull_whose_connection_has_failed`

- **Cause:** Its four failures were immediate and shared, so two peers failed twice, and the push needed both others. A node is ready with two responsive peers, and a loaded machine can make one unresponsive.
  With one peer omitted, the test failed. Load alone did not reproduce that in about 290 runs.
- **Wrong attempt:** Three failures, which made the test weaker.
- **Fix:** The first pull of each of the four peers fails, so every copy needs a repetition. The test waits until all four vote, and its network reports them as responsive.

## `commits_pushes_while_replicas_start_and_leave_their_threads`

- **Symptom:** One run took 14 minutes instead of 7 s. The first guess was a lost wakeup in the driver.
- **Cause:** One task runs the pushes and a loop that starts and stops the threads. The loop yielded only if its count of the threads in `/proc` was wrong. If the count is slow, the threads have changed before it ends, and the pushes are never polled.
  With 2,500 idle threads in the process, the test's thread was busy and had not finished after 5 minutes. The original run left no trace that would confirm this cause.
- **Fix:** The count runs on a blocking thread. With the same idle threads, the test takes 8 s.
- **A second cause:** One of about 120 runs on two shared cores failed, because a lagging replica answered a read with `Elsewhere`, which a server would proxy. The test's replicas now wait until they have caught up.

## `starts_and_purges_on_a_disk_without_a_free_byte`

Its waits for a creation and a push accepted any failure. They now accept only refusals.

## `serves_all_clones_that_share_a_base_pack`

- **Symptom:** On two shared cores, the test counted 51 of 75 responses as refusals. The one that it printed ended with a pack's last object and a flush packet.
- **Cause:** It kept only the first and last 1,000 bytes of a response. After a long wait, keepalive packets filled the first part, so the signature `PACK` was dropped.
- **Fix:** It keeps everything up to that signature. The assertions are unchanged.

## `runs_the_main_job`

- **Symptom:** One run against stock Git counted a push to `main` as `refused: failed to update ref`.
- **Cause,** by the code: Git 2.47 gives that reason to the loser of a race. The generator recognized a loser only if the winner's answer had already arrived. The failure was not reproduced.
- **Fix:** Against stock Git, an unanswered update of the same old value also explains a rejection. The test and the check of a cluster's answers are unchanged.

## `counts_each_object_once_if_a_collection_follows_its_interrupted_packing`

- **Symptom:** This expected failure of [B244](b244-collection-after-interrupted-packing.md) sometimes did not panic.
- **Cause:** B244 needs a failure after the sync of the manifest and before the last deletion is durable, which is a window of about two syncs. Each `sync_index` uses a new storage, and the index counted every sync in `log/`.
  A trace of the syncing threads showed that the two syncs of a segment preparation came before the packing in some iterations and during it in others, so the loop could skip the window.
  In one run, index 2 failed the log writer's first sync, and index 3 came after the end of the packing. The empty frame that follows `lazy_sync_delay` shifted the index by one more.
- **Wrong guess:** The garbage was not yet indexed at the collection. Calling `index_all_records` after its insertion did not help, because the collection already waits for the index. The second guess, segment preparation, was correct.
- **Fix:** The syncs of `log-preparer` are not counted, and `lazy_sync_delay` is one hour until the interruption. The panic must now have `blob_count=24, sync_index=1`. The two other tests of an interrupted packing share this setup.

Each row has 96 runs with the trace, 12 at a time on two cores:

| Change | Runs without a panic | `sync_index` of the panic |
| --- | --- | --- |
| None | 13 | 1 to 4 |
| Only the long `lazy_sync_delay` | 13 | 1 to 3 |
| Only the exemption of `log-preparer` | 0 | 1 or 2 |
| Both | 0 | 1 |

## Two tests of base packs on a nearly full disk

- **Symptom:** `serves_all_clones_that_share_a_base_pack` and `collection_through_one_url_erases_a_secret_from_data_files_logs_and_base_packs` found no base pack in one run.
- **Cause:** Concurrent builds had left 12 GB of a 252 GB file system, which is below the watermark. The tests are unchanged, and `CONTRIBUTING.md` states the requirement.

## `deepens_only_from_shallow_commits_that_the_wants_reach`

- **Symptom:** Its mock server once read a request that was not UTF-8, while other test processes ran.
- **Likely cause,** not reproduced: `Founders::forward_connections` and the `Proxy` of the transport tests keep forwarding to the port of a stopped node, which another process can then get.
  The mock server now listens on another loopback address.

## The upgrade tests

`completes_an_upgrade_whose_node_is_killed_after_any_step` failed once in CI, and the retained output lacked the assertion.
It then passed 24 of 24 runs. A variant that only killed and restarted one node, 498 times, failed the same check 20 times:

- 13 pushes reused an object that a collection had removed. Since B45, such a push is refused instead of rejected while a replica is down.
- 7 repeated purges got 504, because the killed node still counted as reachable and did not list its bundles.

The manual describes both answers, and the test excused only a third of this kind, the unfinished erasure. It now excuses all three, and only during an outage; 803 further restarts, also beside 0.6.0, then passed.
Turning the first into a rejection would bring B45 back. That the CI failure was one of the two is likely, but unproven; CI now repeats failed assertions at its end.

A later failure, in one of eight runs of a dev build, had another symptom: a contended push through the far node exceeded the `request_timeout` of 1.5 s, directly after the restart.
The load average rose to 190 on 32 cores during that run. The cause is unproven: 14 runs from before the fixes of B492 to B510 passed, but at lower loads.

After the fix of B454, one unkeyed ref transaction got 503 after 1.9 s outside an outage, at a load average above 40. That fix adds no step to an unkeyed transaction.
Dev builds with and without it then passed six simultaneous runs each, at load averages of 78 to 148. In six clusters of each, the slowest of over 3,000 contended updates
took 1.26 s with the fix and 1.49 s without it, and the 99th percentiles were 0.54 s and 0.71 s. Both builds thus come close to the `request_timeout` on an overloaded machine. The cause of that failure is unproven.

## `leaves_no_process_and_reopens_with_its_data_ports_and_token`

- **Symptom:** Once, beside many other clusters, the reopening failed with "Address already in use".
- **Likely cause,** not reproduced: after a SIGKILL of `dev up`, its nodes still listened when the launcher tried to reserve their ports. Those stayed unreserved until the reopening, so a new cluster could take one.
- **Fix:** The launcher waits until it can reserve each port. The test is unchanged.

## `repeats_no_change_of_settings_whose_outcome_is_unknown`

- **Symptom:** Once, beside other tests, the mock server read bytes that were not UTF-8 from its first connection.
- **Likely cause,** not reproduced: a node of another test called the former ephemeral port of a stopped peer with TLS.
- **Fix:** The mock listens on 127.0.0.2, which no node uses. The assertions are unchanged.
- The mock servers of `delayed_change_of_settings…` and of `GitProxy` each failed once in the same way. All mocks of the integration tests now use that address, which replaces the proxy's check for a TLS record.

## `lagging_replica_proxies_a_small_update`

- **Symptom:** It never ended in about 1 of 50 runs beside other tests. Marks in the test located the wait in its first, large push.
- **Cause,** by the code: A new node is ready once it knows of two other voters, and a push asks only those. If one was the replica whose fetches the test blocks for ever, the push had no third copy.
- **Fix:** The test, and another with the same set-up, first waits until each node knows of five voters. The assertions are unchanged. The README lists the system's part among the narrow cases.

## `deletion_of_a_few_percent_of_the_refs_lifts_max_refs_size`

- **Symptom:** In one CI run, it did not reach the limit of the refs within 90 s. The end of the coordinator's log had no warning. In a process of its own, it took 3 to 25 s in 89 runs, at load averages of up to 150.
- **Likely cause,** not reproduced for this test: The tests started Git after `env_clear`, for which Rust's standard library forks instead of calling `posix_spawn`. Each fork copies the page tables of the whole test process, and makes the next write to each page fault. This test builds large requests while others start Git thousands of times.
- **Evidence:** The 192 tests of `refquorum-git`, which started Git in the same way, had not finished after 400 s and 700 s of system time. Without the forks they took 19 s and 53 s of system time, at a similar load.
- **Fix:** The tests remove each variable other than `PATH` instead. No test, limit or workload has changed.

## New seeds of the whole-node simulation

Two of 3,782 new seeds failed, and a run of CI has 40. Both causes were in the simulation's own code.

- **Symptom:** Seed 17995000001576 ended with "the cluster has not settled".
- **Cause:** Beyond the fault model, one node was restored from an image that follows its removal, and all others from earlier ones. They waited for it. Its status is an error, and the simulated operator erased only the nodes that a readable status shows as foreign or removed.
- **Fix:** Beyond the fault model, while the guarantees are suspended, the operator also erases a node that reports that it is not in the map, as that node's log advises. The checks and the timeout are unchanged, but a node that wrongly reported that would then no longer fail a seed.
- **Symptom:** In seed 17995100002186, a history lacked an acknowledged value after a refused collection.
- **Cause,** by the code: The proxy gave up the replica of that collection, whose purge could still commit. The server marks a collection as an `UndeclaredWrite`, and answers 504 then. The simulation's front end did not, and reported a refusal.
- **Fix:** It marks a collection as the server does.

## `fast_forward_undoes_no_expired_deletion_after_the_clocks_are_set_back`

- **Symptom:** Once, on two cores, the import was rejected for the deletion in the history instead of for its checkpoint.
- **Cause,** by the code: The test took one empty listing for the expiry on all replicas. A later listing can have the entry again, which is no defect.
- **Fix:** After that rejection, the test collects and imports again. Every import must still fail, and five must fail for the checkpoint.

## `returns_no_more_than_it_received_for_mutated_responses`

- **Symptom:** Once, beside another run of the tests, it never ended. Its listener had 11 waiting connections, although the test opens one at a time.
- **Likely cause:** Nodes of the other run called the former port of a stopped peer, and the test accepted such a connection in place of its own.
- **Fix:** Both tests of that module listen on 127.0.0.2. The assertions are unchanged.
