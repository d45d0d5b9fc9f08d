# Some replays differed from their logs

**Found by** independent tests of 0.3.0.

**Symptom.** After small loads or undos, "a replay differs from its logs" appeared five times in about 2,400 passes. It ended a standby or cost an
attempt, and changed no result.

**Cause.** A search over random writes and loads on two stores, of which one was read after each step, found one: delete a row, load other rows, and
load that row. One sweep over all overlays moves the row into a transient segment, while separate sweeps leave it in its load's segment.
`TransientRowOrder` sorted only transient segments. Whether this explains all five cases is unknown.

**Fix.** It now sorts all rows outside the compacted segments, if those are at most 16,384. Above that the order can still differ. Sorting them all
would copy every uncompacted load before a pass, and ignoring earlier merges would repeat them; neither was built. The complete fix is a sweep that
leaves such a row in its load's segment.

**Cost.** A replayable pass copies up to 16,384 further rows per shard, twice. That was not timed.

**Test.** `CommonOrderTest`, which expects the failure for large loads.
