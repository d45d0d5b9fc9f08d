# S3 uploads hung, were refused, or reused archived objects

**Found by** independent tests of 0.3.0.

**Symptom.** One connection that stopped reading hung a backup for good. A bucket with Object Lock refused every PUT. A backup reused objects in Deep Archive, and could not be restored.

**Cause.** The HTTP client has no timeout for writes, no request had a checksum, and only an object's size was compared.

**Fix.** Each attempt has 2 minutes, and a completion 15. PUTs have `Content-MD5`, because many stores refuse the newer trailers. An object with the class
GLACIER or DEEP_ARCHIVE, or with an archive status, is stored again.

**Cost.** One MD5 of the uploaded bytes. A connection must carry 70 kB/s.

**Test.** `S3ResponseTest`. The timeout has no test in the project, because it takes 2 minutes; it was checked against a server that stops reading.
