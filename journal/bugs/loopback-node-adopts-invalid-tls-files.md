# A local node adopted invalid TLS files

**Found by** independent tests of 0.3.0.

**Symptom.** After only `cluster.crt` had been replaced, SQL clients could no longer use TLS, and the cluster reported nothing. After a renewal to
Ed25519, a node did not start, and blamed the key.

**Cause.** The files were checked only if the node's address requires TLS, but the SQL port of a loopback node offers it too. The TLS library
completes no handshake with Ed25519, which the check took for a wrong key, and only in the second step of a renewal.

**Fix.** Every node checks the files. The check names a type of key other than RSA and EC, also in `alternate.crt`, so the first step reports it.

A first version also refused to start a loopback node without the files, which 0.3.0 allows. `ResizeProcessTest` found that. Such a node starts again,
and checks the files once it has both.

**Cost.** A loopback node loads the TLS library and runs one handshake in memory at its start. That was not timed.

**Test.** `CredentialsTest`.
