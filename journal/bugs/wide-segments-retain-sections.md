# Read columns of wide segments stayed on the heap

**Found by** the developers, in the heap dumps of [wide overwrites](wide-overwrites-exhaust-heap.md).

**Symptom.** A node of 128 MiB had 7,000 rows of 3,500 cells of 100 bytes. A client read every tenth row, and the node ended with
`OutOfMemoryError` at row 4,610. With 5,000 rows it survived with 108 MiB live.

**Cause.** Several objects existed for each column of each segment, and on a small heap a wide table has many segments.

| Holder | Per column | Fix |
|---|---|---|
| `FramedFile`: offset, checksum and slot | 16 bytes, also if unread | `SectionTable` reads them from the mapping, verified, if the file has over 128 sections |
| `Section`, and a `ReadScope`'s record of it | 250 bytes | In such a file, up to 128 adjacent sections of 256 KiB in total are verified and tracked as one |
| `Segment`: a weak reference, or from 4,096 rows on the open column | 28 bytes, or 0.5 to 3 kB | `ColumnCache` |
| `SegmentDelta`: all open columns | 0.6 kB | `ColumnCache`; a column is opened when it is read |
| `BaseSegment`: in-memory indexes | 0.4 kB | `ColumnCache` |
| In-memory segments: one native allocation | 200 bytes | Sections under 1 KiB share one |
| An incremental pass: the set of written rows | 40 bytes | Columns with equal sets share one |

The sizes other than the first two are estimates. All instances of `ColumnCache` share a sixteenth of the heap, and the oldest are evicted.
The same reads of 7,000 rows leave 27 MiB live.

**Rejected.** Evicting a `Section` could hide damage, because it has the reads that are still to be verified. Soft references survive most
full collections, so `HeapMonitor` would count them and abort jobs. Weak references alone are dropped by the collection that opening
one wide row causes.

**What remains.** The block checksums and the groups follow the bytes that were read, as in any table. A group takes about 250 bytes, or
2 per column. The history of each segment stays open.

**Cost.** The first read of a column of a wide segment verifies up to 256 KiB of its neighbours, and damage in those fails it too.
A table whose open columns exceed the bound opens some again after a garbage collection; that was not timed for a narrow table.
In three runs of `StorageBenchmark` on a loaded machine, a read of 65 columns took 72 to 92 µs of CPU time before, and 73 to 87 µs after.

**Test.** `SectionRetentionTest` reads 350,000 columns of each kind in a heap of 32 MiB. `SectionTableTest` damages each section of a
grouped file. The in-memory indexes and the sets of written rows have no test of their memory.
