# HTTP and SQL took new credentials before the restart

**Found by** the tester of the manual.

**Symptom.** Once new password files had been distributed, `/health` and SQL refused the old password, which RPC still required.

**Cause.** HTTP read the files for every request, and SQL at a role's first login. The certificate was likewise read at its first use.

**Fix.** A node reads the passwords at start-up, and the certificate too if its address requires TLS.

**Tests.** `EndpointsProcessTest.bothEndpointsKeepTheirPasswordsUntilARestart`; `bothEndpointsRequireTlsBeyondLoopback` deletes the key after the start.
`TlsFilesTest` does so for the transport and for the listeners, before any connection can have read it.
