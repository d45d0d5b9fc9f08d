# Where the time goes on 400 machines

## Question

The present engine has run on 64 machines at most, and its latest changes only on one. At the full size of 4 billion rows on 400 machines:

1. How long do the merge and the nightly pass take, and how far is that from the hardware's limit?
2. In each phase, is the time spent on computation, on the last machines, or on coordination?
3. What does a machine cost that is destroyed late in the pass?

No smaller cluster answers this. Above 256 workers the lookups take rounds, the exchange has another topology, and the slowest of 400 machines is slower than the slowest of 64.
