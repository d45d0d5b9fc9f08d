# Runs on one machine

[docs/one-machine.md](../../docs/benchmarks.md#one-machine) has the current figures. All runs here used 16 of the 32
virtual CPUs of an AMD EPYC guest. Times are seconds, as median (range) of three alternating runs.

## Gains of single changes

    taskset -c 0-15 ./fdrepair bench --nodes 8 --rows ROWS --warmup-passes 2 --idle-time 1s --skip-checks

| Change | Rows | Figure | Before | After |
|---|---|---|---|---|
| c6dc393 to c170022: the new screen and seven earlier commits, the next two among them | 10 M | pass | 10.68 (9.43-13.06) | 5.70 (4.98-6.13) |
| | | first pass | 16.75 | 10.50 |
| 6035b28, counting in flat arrays | 4 M | pass | 4.48 (4.30-5.05) | 4.76 (3.89-4.85) |
| | | count | 0.23 (0.23-0.31) | 0.26 (0.21-0.26) |
| | | inference | 1.58 (1.54-1.67), 64 rounds | 1.50 (1.37-1.64), 50 rounds |
| cabf948, cheaper inference | 4 M | pass | 5.00 (4.68-9.68) | 4.47 (3.78-5.06) |
| | | inference | 1.77 (1.61-2.92), 50 rounds | 1.25 (1.19-1.61), 35 rounds |
| | | classes | 0.29 (0.26-0.73) | 0.13 (0.05-0.14) |

6035b28 saves rounds, but no measurable time with 500,000 rows per node. In the run of 9.68 s, the
guest's CPUs waited for the host. 96583c4 (verify) and 6f68e35 (requests) were not timed against their
parents on an idle machine.

Requests compete with the pass for CPUs. With four warm-up passes and 10 million rows, bc18c9b took 4.77 s
at 2,000 writes/s and 2,000 reads/s, and about 3.7 s at 400 writes/s and 100 reads/s.

In the pairs with 4 million rows, both commits became faster by 15% or more from the guest's
first run to its third. The cause was not determined. A comparison needs alternating runs.

## Search for performance cliffs

Single runs at 7a9a937, 8f45223 and b73f0fe covered error rates, random schemas, nearly unique keys and
small heaps.

- **A small heap with many CPUs failed.** With `--nodes 3 --rows 6000000 --memory 256m`, the first pass
  failed in two of two runs on 16 CPUs, and passed once on 12. In the run whose logs were kept, all three
  nodes exited with `OutOfMemoryError` in the screen's parallel scan. 5fd90be bounds the screen's threads
  and blocks by its memory budget, and the command passes at e5762b3.
- **Dirty rows cost linear time, mostly in inference.** On 4 million rows it took 1.3, 3.7 and 7.7 s with
  1%, 5% and 20% dirty rows. It also has a fixed cost: 1.4 s on 1 million rows.
- **Nearly unique keys double the screen's time:** 4.0 s against 1.8 s on 4 million rows.
- **The random workload loads slowly:** 27 to 76 s for 2 million rows, against 6 s for the insurer. This
  was not profiled. The four passes took 1.8 to 4.4 s, with precision 0.86 to 0.97 and recall 0.78 to 0.83,
  except for a recall of 0.39 on seed 222726319.

## Regression check for 0.2.0

With the full-pass command of docs/one-machine.md on another guest, 207741d took 5.94 s (5.36-7.77) and
1846468 took 5.66 s (5.19-10.02). In the run of 10.02 s, the guest's CPUs waited 287 CPU-seconds for the
host. All six runs passed all checks.

## Precision is slightly below that of v0.1.0

Mean precision was 0.9882 in twelve runs of that command at these two commits, at both request rates, and
0.9906 in four runs of v0.1.0. Four of the seeds were then repeated with the other version. They include the
two worst of the new code and the best of v0.1.0, so the table probably overstates the difference.

| Seed | Precision, v0.1.0 | New code | Wrong cells left, v0.1.0 | New code |
|---|---|---|---|---|
| 977639459 | 0.9913 | 0.9849 | 609 | 744 |
| 712813078 | 0.9887 | 0.9845 | 633 | 719 |
| 302913719 | 0.9922 | 0.9897 | 569 | 615 |
| 859822892 | 0.9913 | 0.9843 | 595 | 727 |

Each audit began with about 20,000 wrong cells. Recall differs by at most 0.0004. The responsible commit was
not determined; 9865f8c, before the screen's rewrite, had 0.989 on other seeds.

## The figures of `de1da78`

On 10 million rows and 16 cores, the pass after a nightly merge takes **4.9 s** while the cluster serves 4,000 requests/s.
The first pass after start-up takes 14.1 s.

### The first pass and the nightly pass

Eight nodes and the request generator run [the nightly case](../../docs/developers/workloads.md#the-nightly-case) on 16 of the 32 virtual CPUs
of an otherwise idle AMD EPYC guest, with JDK 25, three replicas, 2,000 reads/s and 2,000 writes/s. The insurer table has
1% dirty rows. All runs use one seed, and every pass passed all checks of `bench`, with no log mismatch.

    taskset -c 0-15 ./fdrepair bench --nightly --nodes 8 --rows 10000000 --seed 8707 \
      --idle-time 2s --write-time 5s --audit-rows 1000000

Median (range) of three alternating runs of each commit:

| | `bac4071` | `de1da78` |
|---|---|---|
| First pass after start-up, s | 13.13 (12.72-15.00) | 14.07 (13.06-16.66) |
| Index build, outside the passes, s | None | 5.40 (5.13-6.26) |
| Merge of the feeds, s | 4.80 (4.41-5.34) | 12.92 (12.55-14.54) |
| **Nightly pass, s** | 11.00 (9.43-12.97) | **4.87** (4.74-5.24) |
| ... screen and count, s | 1.88 (1.61-2.93) | 0.98 (0.86-1.07) |
| ... inference, s | 7.78 (6.72-8.49) | 2.43 (2.42-2.58) |
| Merge plus nightly pass, s | 15.80 (13.84-18.31) | 17.79 (17.29-19.78) |
| Read p99 during the nightly pass, ms | 37 (34-99) | 70 (64-101) |
| Write p99 during the nightly pass, ms | 45 (43-113) | 100 (77-123) |
| Precision of the nightly pass, on 1.25 million rows | 0.9889 (0.9887-0.9889) | 0.9928 (0.9926-0.9931) |
| Recall of the nightly pass | 0.9568 | 0.9579 (0.9579-0.9580) |

The two commits merge different feeds: those of `de1da78` also set `updated_at`, insert rows and bring real changes,
which move rows to other entities. Its nightly pass uses the [retained index](../../docs/developers/retained-index.md), whose **build (5.4 s) lies
outside the pass**, between the first pass and the merge. Its merge takes longer, and its p99 latency during the nightly
pass is about twice as high.

Also outside the timed passes, the load stores [a hash of each row](../../docs/developers/screen.md), and the nodes build
[indexes](../../docs/developers/storage.md) and compact.

### Load and verify

These figures were measured at `c02b697` on the same kind of guest, in three runs with a new seed each:

    taskset -c 0-15 ./fdrepair bench --nodes 8 --rows 10000000 --warmup-passes 2 \
      --idle-time 2s --audit-rows 1000000

Generating and loading the table took 8.4 s (8.3-9.0), and `verify` 5.2 s (4.7-5.8). In the seconds after the load,
p99 latency was 31 to 54 ms.
