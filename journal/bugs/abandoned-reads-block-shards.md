# Reads ran for minutes after their timeout, and blocked other requests

**Found by** the developers: "all requests at once" in `HeapLimitProcessTest` sometimes exceeded its 3 minutes on a loaded machine, with
the shapes `MANY_COLUMNS` and `WIDE_ROWS`.

**Symptom.** It repeated at the first attempt, at a load average of 60. When each request was timed, the export and load on nodes took 242 s,
and a query got `OVERLOADED` for 60 s, although most clients had given up after 5 s.

**Cause.** Thread dumps showed no deadlock, and no queue for a `BuilderPermit`. Two reads did far too much work, once for each attempt of
their client, and kept their share of the request pool meanwhile:

- `getAll` reserves memory for 32 columns at a time, and found the row again for each such range. Finding a row applies all of its cells
  in all overlays, so a row of 2,002 upserted columns was decoded 63 times. That occupied a shard's Raft executor for over 100 s, during which it
  served no write, scan or compaction. `RowSizeLimit` did the same for every single column, on all replicas.
- Each of a filter's 1,000 comparisons decoded its whole column, which had cells of 1 MiB.

Their garbage, and the [retained sections](wide-segments-retain-sections.md), also kept the nodes in collections for much of the time.

**Fix.** `readRow` finds a row once, and its caller reads ranges from it. `RowFilter` combines the comparisons of one column under one
`AND` or `OR` into one term. In one run at a load average of about 100, the unchanged case took 35 s with `MANY_COLUMNS`, and 37 s with `WIDE_ROWS`.

**What remains.** A node does not know a request's timeout, so it still finishes an abandoned read. Comparisons in different
branches, as in `(a AND b) OR (c AND d)`, still decode their column separately.

**Test.** `ReadCostTest` compares allocated bytes. Without the fix, the three reads cost 60, 1,900 and 1,000 times their baseline.
