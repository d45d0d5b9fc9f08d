# A read error in the cluster directory kept a node down

**Found by** the design review.

**Cause.** `ClusterDirectory` reported every `IOException` as invalid input. That is exit code 2, which systemd does not restart.

**Fix.** Only a missing, forbidden or undecodable file is invalid input. Any other failure is `IO_ERROR`, with exit code 3.

**Test.** `ClusterDirectoryTest.readErrorIsNoInvalidInput`.
