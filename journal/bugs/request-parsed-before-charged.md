# A request was parsed before its objects were charged

**Found by** the developers, from reading ([heap-limits.md](../measurements/heap-limits.md)).

**Cause.** A field of two bytes becomes an object of up to 100, so a request within the size limit could exceed the heap.

**Fix.** `FieldCountLimit` counts the fields of a large client request without allocating, and refuses more than one per 400 bytes
of heap. Requests smaller than that count, which is 327 KiB on a heap of 128 MiB, are not examined.

**Test.** `SmallHeapProcessTest.requestWhoseObjectsExceedTheHeapIsRefusedBeforeItIsParsed`.
