# The night of 0.3.1 on 400 machines

## Question

How long do the merge and the nightly pass take at full size, 4 billion rows under 20,000 writes/s, and where does their time go? The [last run](time-on-400-machines.md) at that size preceded 0.3.0.
No smaller cluster answers this: the delegates, the bundles and the merge's calls depend on the node count, and the slowest of 400 machines is slower than the slowest of 64.
