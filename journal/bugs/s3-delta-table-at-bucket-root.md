# A partition of a Delta table at the root of a bucket was loaded

**Found by** independent tests of 0.3.0.

**Symptom.** `load s3://BUCKET/region=east` stored the rows of files that the table had removed.

**Cause.** A second pattern for the directories within a table needed a leading slash. Several objects as arguments were not checked at all.

**Fix.** The listing walks up by the rule of local paths, `TableLayouts.canBeWithinTable`, and lists only the three prefixes of metadata in each directory. Listing the table's whole directory, as before,
would have meant the whole bucket. A denied listing is ignored at the root and beside a single object, because such loads never needed that permission.

**Cost.** Three small listings per directory above the input, in place of one of the whole table.

**Test.** `InputObjectsTest.metadataAtTheRootIsListedIfThePolicyAllowsIt`, `S3FeedProcessTest.refusesAPartitionOfADeltaTableAtTheRoot`.
