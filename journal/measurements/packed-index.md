# Packing the retained index

The index is written to scratch files, copied to its own file, downloaded by a follower and verified by every pass, all by the byte. Its entries, links and row counts
need 6 to 22 bits and took 32 or 64. `PackedArray` gives each array of a key index the width of its largest element.

Two local nodes with 4 million `insurer` rows each ran the two builds side by side.

| | Before | After |
|---|--:|--:|
| The file, MB | 341 | **216** |
| A build's CPU-seconds, four runs | 7.46, 6.63, 6.30, 6.28 | 7.07, 6.61, 6.46, 5.67 |

**The file is 37% smaller, and the build's CPU time is equal within the noise.**

On 64 machines with 640 million rows, the build took 44 s at `401d5168`, against 76 s before. Those were other machines, with many other changes, and the median node's save step
fell only from 2.9 to 1.8 s. So most of that gain is not this change's. [The copy](../design/download-window.md#on-64-machines) sent 40% fewer bytes.

## What remains

| Array | MB |
|---|--:|
| Links | 63 |
| Sources | 54 |
| Representatives, with their rows, addresses and counts | 31 |
| Starts, prefixes and next entries | 46 |
| Retained tuples | 11 |

Not built: packing the links more tightly would save an estimated 12% more. The arrays are still [written twice](../design/durable-index.md).
