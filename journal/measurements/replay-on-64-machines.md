# The night on 64 machines, with replay and one sweep

## Question

On one machine, eight nodes with 1.25 million rows each show no gain for the nightly pass, and a small one for the merge. But there a pass is a second of serial steps and
cold code, and no node is slower than another. Direct lookups, stealing, replay and the single sweep were built for waits that only many separate machines have.

1. How long do the merge and the nightly pass take on 64 machines with 10 million rows each, beside `703d3f02` on the same ones?
2. Is the rest CPU time, or waiting for the slowest machine?
3. What does a machine cost that is lost in mid-pass?

The earlier run that showed the waits had 64 machines, and at 16 the slowest machine was only 17% slower than the mean. So 64 is the smallest size that answers this.
