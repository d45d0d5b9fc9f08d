# Placement, priorities and hedging on 64 machines

## Question

[The last runs](hedging-on-machines.md) spent most of the nightly pass waiting for machines whose threads did not run. Since then, workers start on nodes with free cores, the rounds run at normal
priority, stealing works on large tables, and replays no longer depend on a node's heap. All of that was measured on models and on local nodes of equal speed.

1. What does each of these changes gain on machines of unequal speed, under requests?
2. Does hedging now gain with a slowed or lost machine, and cost nothing without one? If not, it goes.
3. How do the merge and the pass compare with `703d3f02` on the same machines?

The tail needs many machines: on 24, a pass had a third of it. 64 is the size of the earlier figures.
