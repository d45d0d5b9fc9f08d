# Rolling restarts on separate machines

## Question

Does a rolling restart or upgrade delay a request by more than 250 ms on two-core nodes? On one machine the slowest requests took 150 to 350 ms, but all nodes
share one disk there, and the slowest were writes that waited for it. Six machines give each shard a node that is not restarting and holds none of its replicas.
