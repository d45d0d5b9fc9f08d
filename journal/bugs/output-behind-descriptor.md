# `--output /dev/stdout >> FILE` replaced the file

**Found by** the tester of the clients and files.

**Symptom.** The earlier content of the file was lost.

**Cause.** `StagedOutput` follows links, and renames its output over the result.

**Fix.** A descriptor path whose file is not empty is refused. `> FILE` loses nothing and stays allowed.

**Test.** `StagedOutputTest.refusesToReplaceTheFileBehindADescriptor`.
