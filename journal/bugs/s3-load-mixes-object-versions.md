# A load from S3 committed two versions of its input

**Found by** independent tests of 0.3.0.

**Symptom.** A producer replaced the 80 objects of a prefix during the download. The load committed 39 old and 41 new rows.

**Cause.** The listing dropped each ETag, and the check for changes saw only the local copies.

**Fix.** All locations are listed before the first download, and each GET has `If-Match`. That alone misses a listing from the middle of a replacement whose old objects
are read just in time, so the client lists again after the last download. That second listing also covers nodes of 0.3.0, which ignore the ETags. As in a directory, a new object is no change.
The exception is a new `_SUCCESS`, which shows that the listing had only a part of a job's output (`outputOfAJobThatEndsDuringTheDownloadIsRefused`).

**Still open.** A writer that pauses between two objects for the whole download cannot be seen: the prefix then has that mixed state throughout. Refusing a part that is newer than `_SUCCESS` would also refuse
any copy of a complete output whose marker was copied first. `prefixWhoseProducerHasPausedBetweenTwoObjectsIsRefused` is an expected failure.

**Cost.** One more listing of each prefix, or one more HEAD of a single object.

**Test.** `InputObjectsTest.objectThatChanges*`. `S3FeedProcessTest.nodesApplyPartitionsInOrderIncludingAMultipartObject` checks that SeaweedFS accepts the listed ETag of a multipart object.
