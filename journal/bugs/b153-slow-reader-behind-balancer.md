# B153: a steady slow reader was cut off behind the load balancers

- **Finder:** an independent tester (a model).
- **Symptom:** through nginx, a download at 16 KiB/s ended after 4.2 of 25 MB; through HAProxy, one at 8 KiB/s.
- **Cause:** as in B121, but in the balancer's socket. It read nothing from the node until a third of its send buffer of 4 MiB had drained.
- **Fix:** both files limit the send buffer of a client's connection to 256 KiB, which Linux doubles.
- **Not chosen:** the sysctl `net.ipv4.tcp_notsent_lowat` costs no throughput, but is a step outside these files, which no test checks.
- **Cost:** one connection carries at most 512 KiB per round trip between client and balancer: by calculation 500 MB/s at 1 ms, and 20 MB/s at 25 ms.
- **Tests:** `load_balancing::*_keeps_the_connection_of_a_slow_but_steady_reader`.
