# A failed backup disclosed S3 credentials

**Found by** independent tests of 0.3.0.

**Symptom.** With a line break in `AWS_SESSION_TOKEN`, or credentials in `AWS_ENDPOINT_URL`, the value was in the leader's log, in the controller's
Raft log and in `backup --status` for the role `reader`.

**Cause.** The JDK's error quotes an invalid header value, and ours quoted the endpoint. The job's location was stored before anything validated it.

**Fix.** `S3Options` validates its values and names only the variable. The controller validates the location of a job or a schedule before it stores
it, and also refuses `s3://KEY:SECRET@BUCKET`. The nodes' own credentials come from the SDK's provider chain, so an interceptor checks each request's
headers too.

**Cost.** None measured. Credentials that 0.3.0 has disclosed must be replaced.

**Test.** `S3CredentialsTest`, and `S3ResponseTest.malformedTokenOfTheProviderChainIsNotQuoted`.
