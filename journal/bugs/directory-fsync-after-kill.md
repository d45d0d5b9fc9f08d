# Three fixes for lost writes had no full test

A reviewer of the journal listed them: the fsync through a descriptor that was opened before the change, a directory
whose creator is killed before the parent's fsync, and a candidate whose log ends with its own removal.

## Cause

The first was tested only on the simulated disk. The second relied on the file system's journal, because
`createDirectories` did nothing for an existing directory. No test reached the third state.

## Fix

`createDirectories` fsyncs the parent of an existing directory too, unless the process could not have created it there.

## Test

`FileSystemDiskTest` observes that fsync through the JDK's flight recorder. It also shows that the real disk syncs
through the descriptor that it opened first; it does not make a real fsync fail.

`RemovedVoterTest` gives a removed replica a copy of the leader's log, and shows that it requests no vote.
