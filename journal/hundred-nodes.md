# 100 nodes and 4 million repositories

## Question

Does a node of 100 serve 90% of what a node of 10 serves at equal p99, with 4 million repositories? Is the monorepo's p99 within 1.5 times that on its
own nodes? What do a node's loss and a site's return cost at that load, and does listing one owner take 100 ms?

One machine cannot answer it. [The earlier runs](separate-machines.md#what-limits-a-large-cluster) found equal CPU time per operation at 10 and 100 nodes, and a loss of a
third in the packets between machines. Cells and the routing table are meant to reduce those packets, and 100 loaded nodes need about 270 cores.
