# `cluster stop` failed after two concurrent starts

The tester of the operator's tools ran `cluster start` twice at once. `cluster stop` could then not stop a node.

## Cause

Both commands started each node, and the pid file could name the process that lost the port.

## Fix

The check for a running node and the start hold a lock on `node-K.lock`.

## Test

`NodeLifecycleProcessTest.concurrentStartsCreateOneProcessPerNode`.
