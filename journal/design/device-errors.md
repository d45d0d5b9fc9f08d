# Failed fsyncs, unreadable pages, DNS and clocks

## A failed fsync

Linux marks the pages of a failed fsync as clean. The replica restarted, read its last frame from the page
cache, and fsynced again, which succeeded without writing anything. It then acknowledged that frame.

| Option | Result |
|---|---|
| Remember the failure, and discard the replica | Not built. The memory of it ends with the process, and an error that hits all three replicas, or the only one, would discard every copy. |
| Truncate the last frame and append it again | Not built. A power loss in between loses an acknowledged frame. |
| Copy the log into a new file at every start | Chosen. It needs no knowledge of the failure, and costs a write of the active log, about 16 MiB at most, per start. The copy is made after the reports, so a replica on a full disk can still report. |

The other writes of the server:

| Write | After a failure |
|---|---|
| Segments, patches, memtables | Already right: the file is deleted and written again. |
| A download | The directory's fsync could fail after the rename, and an existing file counted as durable. See the next section. |
| A new directory | It is deleted if its parent's fsync fails. |
| Log metadata | A reopened store sealed the previous log file on the word of metadata that might not be durable. It now writes the metadata again first. |
| Placement, shard map | Already right: the value in memory changes only after a success. |

## A kill before the directory's fsync

A download and a sealed log get their names by a rename, and a name that exists counts as durable. The writer undid the
rename if the fsync failed. A killed writer cannot, so each start fsynced the directory. If that fsync failed, it
discarded the rename, the next one succeeded, and a later power loss took the file.

| Option | Result |
|---|---|
| After a failed fsync at the start, rename every file away and back | Not built. A second kill forgets the failure. |
| Do so at every start | Not built. Two renames per file, and peers see files disappear. |
| A marker file during the rename, whose file the next start deletes | Unsafe. The marker's deletion can be discarded too, and it then condemns a file that was acknowledged. |
| Rename to a staged name, fsync, and only then rename to the final one | Chosen. A visible final name implies a durable staged one, whatever happens next. Each start repeats both steps for the staged names that it finds. It costs one more directory fsync per file. |

`DeviceErrorTest` kills the process at each disk write of a download and of a snapshot, and fails the first fsync of
the next start. Before the change, one kill point of each lost its file.

The metadata and the active log are written again at each start, and the record of a removal before each attempt to
delete the replica. A new directory's entry, whose creator was killed before the parent's fsync, relies on the file
system's journal, which commits it before any file inside it. The simulated disk has the same property.

## An unreadable page

A SIGBUS inside the CRC intrinsic aborts the JVM. Inside a copy or a plain read it becomes an InternalError.
Checksums are therefore computed on a 16 KiB copy. No other intrinsic may get a mapping: that includes
`MemorySegment.mismatch` and `ByteBuffer.equals`.

The wrong guess was that catching InternalError is enough. In code that C2 has compiled, the read *returns* an
arbitrary value, and the error arrives at a later safepoint. A test program that read a truncated mapping
and stored the value in a volatile field did so in 6 of 6 tries after warm-up (JDK 25, Parallel and G1), so
a read could have returned a wrong cell. Three ways to force the error before the store, each without
a miss in 21 tries, on a shared machine:

| Barrier | Cost | Result |
|---|---|---|
| A loop with a volatile bound | about 1 ns | Rejected: it relies on the compiler keeping the loop's safepoint. |
| Allocating a two-dimensional array | 60 to 110 ns | Chosen. It runs once per read, command and task. |
| `Thread.yield` | 700 to 800 ns | |

The error does not name a file. A shard's read stops that replica, which verifies all of its files. A job reads
several shards, so each verifies in the background the files that its log names, and only the damaged one stops. At first
it verified its whole directory, and took a file that was still being written for a corrupt one.

## DNS

Netty's default resolver blocks the event loop. Its asynchronous resolver would be one more dependency, and
ignores `nsswitch.conf`. Lookups run on their own threads instead. That alone would still let a failed name
server keep two healthy nodes from reconnecting, so a connection uses the last known address.

## Wall clocks

Raft, the fences, liveness and leases use monotonic time. Wall time is in pass records, metrics, the start of
scheduled passes, and the remaining timeout of a pass after a change of the controller's leader.
