# Some replays differed from their logs

**Found by** independent tests of 0.3.0.

**Symptom.** After small loads or undos, "a replay differs from its logs" appeared five times in about 2,400 passes. It ended a standby or cost an
attempt, and changed no result.

**Cause.** A search over random writes and loads on two stores, of which one was read after each step, found one: delete a row, load other rows, and
load that row. One sweep over all overlays moves the row into a transient segment, while separate sweeps leave it in its load's segment.
`TransientRowOrder` sorted only transient segments. Whether this explains all five cases is unknown.

**Fix.** The first fix sorted all rows outside the compacted segments, if those were at most 16,384, so large loads kept the bug. Now the sweep itself leaves such a row in its load's segment, and that sort
is gone. Each thread of a sweep owns some segments, so `ReinsertedRows` collects the rows and stores them at the end. It applies the changes of a row again instead of keeping it, which would take many times their heap.

The order can still differ if a shard's written rows, or one segment's deltas, exceed a builder. A replay then costs an attempt, and changes no result.

**Cost.** None without such rows. With them, the sweep copies less than before. That was not timed.

**Test.** `CommonOrderTest`, with 200 random histories.
