# Write history and logical time

## Problem

0.2.0 kept one wall-clock time per cell, and hid it as soon as a pass rewrote the cell. A pass could not
tell an edit from an insert or from a write of the same value, nor recognize a feed that sent a replaced
value again. With one node's clock 30 s ahead, the older of two edits won in 19 of 60 groups.

## What a cell remembers

| Option | Verdict |
|---|---|
| The current value's origin, and the last edit | The first plan. A spread edit would overwrite the row's own overruled edit, a value two edits old would not be stale, and a second undo would have nothing to restore. |
| Every change | Unbounded on a counter or a timestamp column. |
| Changes that expire after some days | Not built. Expiry would have to happen at a log position, or reads would depend on when a compaction ran. |
| **A short list: the last three changes, the last three edits, the last of each origin** | One pure function in `CellHistory`, which storage and in-memory tables share. Undo pops it. |

- **Writes stay blind.** Whether a write is an edit depends on the stored value, which is read only when the
  memtable is merged. The memtable keeps each cell's first write and its last three later edits, and that
  gives the same history wherever it was sealed. The first version decoded the stored history against the
  value that an edit replaced, which is wrong after dropped edits. The model test caught it in 2 of 300 seeds.
- **A pass evicts nothing that its undo restores.** At first a rewrite pushed the oldest change out of the list, so
  after an undo a stale value could count as new, and four rewrites of one cell could not be undone to its edit. The
  model test missed both, because it called the same function. It now also compares with the state before the
  rewrites, which failed in 30 of 60 seeds. Only an edit or a load trims the changes up to the previous one.
- **A write of the same value** still supersedes a rewrite, as P4 requires, but does not count as a change for
  an incremental pass. The exception is a write that did supersede one: its violation remains, so merging
  the patch marks that cell as changed.
- **"New since the last repair"** compares log positions, because times are exact only to a network delay. The
  stack keeps the last eight repair markers, so that a pass, its undo and another pass see the same history.
- **A load or a pass has one time**, from the controller's decision. With each shard's own time, two rows of one
  feed would be ordered by their placement.

Edits of 0.2.0 become edits that replaced NULL. One that a pass had overruled has no known value, so it stays
hidden until that pass is undone. After the upgrade every cell counts as new until the first repair.

## The clock

| Option | Verdict |
|---|---|
| Hybrid logical clock | A wall clock that jumps forward drags the time along. Until the others hear of it, edits are misordered: two heartbeats, or 10 s at 1,000 nodes. |
| A time from the controller for each write | Writes would need the controller. |
| Ticks in heartbeat replies | A restarted node could not take writes while the controller is down. |
| **Monotonic clocks that adopt the greatest reading** | Once in step they stay so without messages, so rounds can be 8 s apart. |

Restarts are the hard part. A shard's log has only that shard's last write, so after a power loss of the whole
cluster an idle shard would stamp edits before another shard's older ones. Saving the time each second costs an
fsync per second on an idle node. Saving it each minute and restarting two minutes later makes each restart a
jump, with the hybrid clock's window. Hence the provisional time: a restarted node takes the jump only if no
running node answers.

Edits of 0.2.0 have wall-clock times. A shard that restores such a checkpoint reads its greatest one, and the
cluster's time continues from there.

## For later work

- **Backup and resizing** must carry `RowHistory`, which has no log positions. A restore needs a `HistoryRecord`
  built from it, with one position before the repair marker and one after. Undo also needs, for each retained
  pass, whether the cell was written after its marker.
- **Added columns:** deltas and histories name columns by index, and a delta's history is column -1, so neither
  changes. `BaseSegment` must take its column count from the file, and return NULLs beyond it.
- **Tombstones under `--if-newer`** fit as a further segment of keys and timestamps in the list.
