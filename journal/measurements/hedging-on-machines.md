# Hedging on separate machines

## Question

Hedging and the replay by two neighbors have run only on local nodes with under a million rows each, whose files were all cached and whose logs never spilled.
With 10 million rows per node, and a network:

1. Does a standby's replay match, and catch up with the pass?
2. What does a node cost that slows to a quarter, or is destroyed late in the pass?

One machine has no memory for several such nodes beside a real network. 24 machines give each node distant peers, and a few of them are slow by themselves.
