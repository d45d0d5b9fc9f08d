# A directory marker or one dropped connection failed a load from S3

**Found by** independent tests of 0.3.0.

**Symptom.** An empty object `feed/year=2026` beside `feed/year=2026/part.csv` gave a raw Java exception. One connection that closed within an object gave `Premature EOF`, without a name. A response without `Content-Length` gave a `NullPointerException`.

**Cause.** The marker became a file where a directory was needed. The SDK repeats no request whose content it has handed over.

**Fix.** An empty object whose key is a directory of another is skipped, and one with content is refused by name. A download that ends early starts again, up to four times and with the same ETag. An error of the local disk is not repeated.

**Cost.** A repeated download starts at the first byte.

**Test.** `InputObjectsTest.onlyAnEmptyObjectCanMarkADirectory` and `droppedDownloadIsRepeatedAndThenNamed`.
