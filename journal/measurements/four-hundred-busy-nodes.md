# 400 busy nodes on 50 machines

## Questions

Why does 0.3.0 take live nodes for lost at this size, commit feeds one by one, and fail to report a removal? Do the fixes end that?
One machine of 32 cores and 125 GB cannot hold 400 nodes of 560 MB, and the simulator did not show the delayed snapshot. The failures appeared with 50 machines, so no smaller cluster answers this.

The last run used two such clusters side by side, one for the history check and one for the nights, which costs as much as one after the other.
