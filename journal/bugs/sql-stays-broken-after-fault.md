# SQL stayed broken after a fault had ended

**Found by** independent tests of 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| After two crashes of a node with open cursors, computed queries failed with 53000 for 30 minutes | A fragment ended only when its reader closed it | The reader renews a lease every 2 s, and a fragment ends after eight missed renewals |
| One query on a nearly full disk broke joins on all nodes until a restart | The driver extracts its library in a static initializer, which a JVM never repeats | The next query starts another [process](../design/engine-process.md). The library goes to the first of three directories that has room and allows executables |
| A node that first spilled with 20 MiB free could never spill more | The limit was computed once | It follows the free space every 100 ms |

Ending fragments when their connection closes was rejected: a relayed reader has no connection of its own, and a machine that vanishes closes none.
Missed renewals are counted instead of time, so that a pause of the fragment's own node ends nothing. A reader of 0.3.0 asks for no lease, and a node of 0.3.0 ignores it.

Shipping the library unpacked would save the extraction, but needs the driver's jar without libraries, and about 120 MB more on disk. It was not built.

**Cost.** One small request per open fragment every 2 s. A cursor whose node is paused or cut off for 18 s gets 40001.

**Tests.** `LostReaderProcessTest.fragmentEndsWithItsReadersNodeButOutlivesAnIdleReader`; `EngineIsolationTest.failedStartIsRepeatedByTheNextQuery` and
`libraryAvoidsADirectoryWithoutSpace`; `DatabaseTest`.
