# 400 busy nodes on 50 machines

## Questions

Why does 0.3.0 take live nodes for lost at this size, commit feeds one by one, and fail to report a removal? Do the fixes end that?
One machine of 32 cores and 125 GB cannot hold 400 nodes of 560 MB, and the simulator did not show the delayed snapshot. The failures appeared with 50 machines, so no smaller cluster answers this.

## Method

50 two-core virtual machines ran `bench/many_nodes.py run --nodes-per-machine 8 --memory 560m`, and the client had a machine of 8 cores. Each build ran once, on other machines, whose speeds differ severalfold: the median steal time was 2 to 13%, and the worst 13 to 50%.
So the times of different builds are not comparable.

    fdrepair bench --rows 330000000 --seed 77031 --cores 100 --write-rate 2500 --read-rate 600 -P placeholder-share=0.0075 \
        --warmup-time 20s --idle-time 10s --write-time 10s --nightly --skip-checks
    HistoryMain --seconds 290 --writes-per-second 1000 --reads-per-second 300

The history had five faults within two minutes: a power loss of the controller leader's machine, a partition of two machines for 20 s, a clock 10 minutes ahead, a pause of 12 s, and a power loss of all machines. The first run lacked the clock.

## Results

| | `157cb8e3`, before the fixes | `52827e3f` | `b0b5655a` |
|---|---|---|---|
| History: acknowledged writes | 252,561 | 238,309 | 259,688 |
| ... checks | Hold | Hold | Hold |
| ... passes on its main table | 3 timed out | 2 timed out | 2 timed out in the faults. The next committed 50,948 rewrites |
| ... passes on its second table that committed | 2 | 3 or more | 11 |
| ... live nodes that counted as lost | 15 before any fault, and more later | None after the last fault; earlier logs were lost | None |
| First pass on 330 million rows | | One attempt, no lost node, 483 s | One attempt, no lost node, 247 s |
| First merge | | [Not ended after 4 minutes](../bugs/slow-connections-repeat-loads.md) | [Not ended after 7 minutes](../bugs/handshakes-collapse-merge.md) |
| `remove-node`, one and eight nodes | Exit code 3 after 31 s | [Waited for slow nodes' leaders](../bugs/resize-waits-for-slow-nodes.md) | Exit code 0 after 8 s each, without data |
| `maintenance`, one and eight nodes | 11 s for eight | 3 s each | 2 and 4 s |
| `add-node`, one and eight nodes | | | Exit code 0 after 1 and 2 s. The nodes were not started |

In the first run, the controller had 16 leaders in 11 minutes, and each change restarted the passes. We blamed SQL scans for the 15,000 sockets per machine, but they came from the build of a global index.

## With the longer handshake timeout

The machines of `b0b5655a` then ran [the fix of the handshakes](../bugs/handshakes-collapse-merge.md) as a new cluster, with only 30 million rows, for lack of time. The number of connections does not depend on the rows.

| Night | Merge, s | Commits of the 30 feeds | Pass, s | Fault |
|---|--:|--:|--:|---|
| 1 | 207 | 1 | 55 | None |
| 2 | 91 | 1 | 38 | None |
| 3 | About 80 | 1 | | A machine lost its power about 30 s into the merge, and was still down at its end |

The first pass and those two took one attempt each. In the first merge, 238 batches had failed after two minutes, against 32,000 after four without the fix. Its two slowest machines still overflowed their listen queues, and shards repeated 384 stagings.
Our guess is that the probes of silent nodes, which are TCP connections, fill those queues.

## Not shown

Three nights on 330 million rows; a machine that vanishes in a merge without resetting its connections; a pass that commits within 120 s across several faults; and 1,000 nodes.
At 1,000 nodes with heaps of 400 MiB, the bound of 800 unauthenticated connections is below the number of peers.
