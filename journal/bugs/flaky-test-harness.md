# Three tests failed by chance

- **Finder:** a model, in full runs of the suite on one machine.
- **`bench::main_job_clones_a_repository_of_the_large_shape`** failed 4 of 44 runs with no request to count: clones arrive at random, two per second, and the
  run took 2 s. It now takes 8 s, with the same rates and assertion. A second model judged it slightly less strict.
- **A new cluster could not listen on its reserved port**, once. The cause is inferred: a stopped cluster releases its ports, a new one can choose them,
  and the reopened one binds them again. `ClusterProcess` now keeps the ports of its ended cluster reserved. No test shows the race.
- **`load_balancing::haproxy_answers_502_to_a_write_whose_response_is_lost`** got no response once, and passed 81 further runs. The cause is inferred: its relay
  could break the connection during the request. It now does so only after the write has committed. A second model judged it stricter.
