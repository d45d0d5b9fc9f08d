# An autocommit `UPDATE` read before a load and wrote after it

**Found by** independent tests of 0.3.0.

**Symptom.** In 20 to 27 of 40 loads, an `UPDATE` by an indexed column overwrote the load in the old rows and missed its new row. `INSERT ... SELECT` by key stored a value of the previous version.

**Cause.** A statement that was its whole transaction recorded no version for a lookup or a read by key. That is right for a query, but the same test also held for a statement that went on to write.

**Fix.** A write statement records the version of every read, and is repeated if that has ended. The one exception is the read of the single row that it changes, whose cells the shard checks again, so an increment still needs no pin.

**Cost.** `INSERT ... SELECT` by key pins a version at the controller.

**Test.** `ReadConsistencyTest.updateAfterALookupLiesOnOneSideOfALoad` and `insertAfterAReadByKeyLiesOnOneSideOfALoad`.
