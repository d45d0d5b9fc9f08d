# Nested builder permits deadlocked

`RandomHistoryTest` hung in two of about six runs. It stages a pass from inside a compaction's file creation, on the same thread, to imitate concurrent work. With several
seeds at once, every `BuilderPermit` of the process was held by a thread that waited for a second one.

No such nesting is known in a node, but nothing prevented it: a patch writer holds a permit while it reads snapshots. A thread that has a permit now shares it with
nested builders. The first hang was put down to a busy machine, and not examined.
