# A purge reported success for a mistyped key, and a failed one had deleted resolutions

**Found by** independent tests of 0.3.0, and by a comparison of the documents.

**A mistyped key** printed "Its values are purged". Reads cannot tell it from a row that was deleted long ago, whose values are still in a segment. But the purge's first round visits every
key of the shard's files anyway. If it meets the key nowhere, and no log has it, the purge aborts: the command exits with 2, `purgeRow` returns false, and no version starts.

**A failed purge** had already redacted the passes and deleted resolutions, in a command of its own, although every other failed change applies nothing. From cluster version 9 on, the
commit decision carries the redaction. It is computed directly before the last round, because its archive files are unreferenced until then, and the archiver takes no lock. If the archiver
wins that race, the decision is rejected, and the purge starts another attempt.

**Test.** `PurgeRedactionTest.unknownKeyChangesNothing` and `abortedPurgeKeepsTheResolution`.
