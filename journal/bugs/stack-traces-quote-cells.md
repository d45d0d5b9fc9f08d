# A logged stack trace could quote a cell

**Found by** a comparison of the documents. The security page promised that cell values stay out of node logs, and the purge page listed those logs
among what keeps a purged value.

**Cause.** Workers logged only `INTERNAL` failures, and the SQL loop logged those without their message. About ten other places logged any unexpected
exception whole, and the message of a `NumberFormatException` or of a failed `checkState` can have a cell. No run is known in which one did.

**Fix.** The log's layout formats every stack trace, and keeps only the messages of I/O errors, of errors of the JVM, and of the error codes that describe the
cluster instead of the input. Changing each call was rejected, because the next new call would bring the problem back.

**Cost.** An internal error in a background task now shows its classes and frames, but not its message. A request's caller still gets it.

**Test.** `LogConfiguratorTest`.
