# Releasing file mappings

## The problem

Mappings belonged to automatic arenas. A node tenures every survivor at once, so only an old collection released them, and
an idle node starts none. The scrubber's mappings alone would have reached `vm.max_map_count` in about a day. A forced
collection after 8 MiB of deletions freed disk space, but did not count mappings.

## Options

| Option | Judgement |
|---|---|
| Also force a collection after some number of mappings | Marks a heap of gigabytes to free a few kilobytes, and cannot run during a pass |
| Read small files into the heap | Fewer mappings, with the same dependence |
| Reference counts on snapshots | Every stack, batch and cursor would need an owner, and a lookup would count hundreds of files |
| **Sweep from the store's state, with leases and pins** | Chosen |

A store maps each file once. Every 3 s a sweep retires the files that the state does not reference and that nothing has
opened since the last sweep. A request or a job holds a lease, which is one entry in a list, and delays the unmapping of
whatever is retired after it began. A cursor or a retained index may live for hours, so it pins its own files instead.

The arenas are shared ones, so a reader that has neither gets an exception instead of a segmentation fault. The simulator's
disk has no real mappings, so each read also checks its arena, and logs an error that fails the seed.

The hard case was a merge's temporary files, which one reader creates and others find. A retirement that only compares
epochs unmaps a file that was published and dropped between two sweeps. Publishing and finding a result therefore count as
accesses, and a result whose files are gone is computed again.

Verification, transfers and the controller's archive map a file for one call, in a confined arena. A job's scratch files
share one arena, which is closed when the job ends.

## Results

An idle node had 12 file mappings, and 12 after 150 s. `docs/retention.md` has the soak.

Small merge results and in-memory indexes are native memory that a collection still frees. They are no mappings, and the
JVM's limit on direct memory bounds them. An arena for each would interrupt every thread once per lookup.

One of 180 simulator seeds found the one reader that was missed: a load keeps its store, and read it after the replica had
restarted and the files were gone. A closed store now refuses reads with `UNAVAILABLE`, and the load is repeated.

## Resident memory

From minute 9 to 30 of two soaks, resident memory rose by 92 and by 160 MB. The wrong guess was the small merge results.
With native memory tracking, the JVM's live allocations stayed between 65 and 94 MB, so nothing leaks. What grew was the
free memory in glibc's 57 arenas, each of which keeps its own peak. One run each, of one node on six cores:

| Setting | Arenas at minute 4, 16 and 28, MB | Resident at minute 3, 15 and 30, MB |
|---|---|---|
| Default | 127, 196, 234 | 816, 902, 926, after a manual trim of 41 MB at minute 25 |
| `-XX:TrimNativeHeapInterval=60000` | 126, 218, 254 | 795, 869, 908 |
| **`MALLOC_ARENA_MAX=2`** (chosen; 17 minutes) | 100, 134 | 789, 851 |

With two arenas, their size did not change after minute 12. The three runs completed about as many passes per minute. The
effect on a large pass was not measured.
