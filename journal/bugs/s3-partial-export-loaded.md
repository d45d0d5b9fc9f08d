# The parts of a failed S3 export were loaded as the whole table

**Found by** independent tests of 0.3.0.

**Symptom.** An export failed on one part. A load of its prefix stored 80 of 100 rows, with exit code 0.

**Cause.** Only `--on-nodes` put the count into the names, although every export to S3 uploads its parts one by one. Even with the count, a load without `--on-nodes` only gave a notice,
and one complete export in the input hid the gaps of another.

**Fix.** Every part in S3 is named `part-SHARD-of-COUNT`. A directory or a prefix is refused unless it has each part of a count equally often. Files that the user names are still a choice, with a notice.
Counting per directory was rejected, because the parts of one export can be in one directory per node.

**Cost.** The directory of one machine's parts must now be passed as its files. A partial export of 0.3.0 has no count, and stays unrecognized.

**Test.** `DirectoryInputTest.refusesAnExportThatLacksAPartUnlessItsFilesAreNamed`, `S3FeedProcessTest.refusesAnExportThatLacksAPart`.
`FeedProcessTest.restoresAnExportOfTheNodesOnlyWithAllOfItsParts` expected the notice, and now expects the refusal.
