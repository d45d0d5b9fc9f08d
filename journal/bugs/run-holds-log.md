# `run` held the whole rewrite log in its heap

The manual admitted it. With the heaps that a machine of 1 GiB gets, a pass of 750,000 rewrites committed in 17 s, and
the command then collected garbage until it was stopped after 100 s.

## Cause

`RepairedFiles` kept every entry as objects, with the values of its vote.

## Fix

`RewriteIndex` keeps the entries encoded, without their explanations, in the spillable arrays of a pass. Beyond a
quarter of the heap they go to checksummed files in the temporary directory. Sorting the log takes four bytes of heap
per entry.

## Test

`RunMemoryProcessTest`.
