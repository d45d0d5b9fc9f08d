# Backups on separate machines

## Question

On one machine, a backup to an S3 store raised the request p99 by a factor of 4 to 10. The store shared the node's disk, memory bus and kernel there, and
the machine has only one disk. Does a backup of 100 MB/s per node at most double the p99 if the store has a machine of its own?

Three nodes of two cores, a client and the store are the smallest cluster with replicated writes.
