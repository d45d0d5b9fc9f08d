# Versions of messages and files

Nodes of `ca6d25b` and `bac4071` formed one cluster although their messages differed, because both called them
version 1. Requests hung, and old nodes reported new files as corrupt. The two builds also wrote different contents
under version 1 of the data directory, the Raft files, the shard state and the catalog.

## Options

| Option | Result |
|---|---|
| Work with old nodes | Needs a feature gate in every message that changed: 13 `.proto` files between the two builds alone. And 1 does not say which build the peer is |
| Only raise the protocol number | The new node keeps listening and logs nothing. Old nodes and clients get a final `UNSUPPORTED` from it instead of trying another replica |
| Exit whenever a peer has another version | One forgotten old machine would end every upgraded node |
| Check the peers at every start | Each restart beside a dead machine would wait for the probe's timeout |
| **Check the peers before claiming the data directory** | Chosen |

A node whose directory is new, or of an earlier format, asks the next four nodes. One answer of its own version
admits it. Otherwise any answer of another version ends it, before it listens or writes, so the operator can start
the old release again. After the claim, a node of another version counts as down and is logged once.

A node that is upgraded while all others are stopped cannot know about them. If they return on the old release, it
keeps running and logs both versions.

## Files

`FormatVersion` has the numbers of all files that a node stores. Readers accept 1 up to their own, and tell the two
meanings of 1 apart by the fields that are present. The `identity` file is the gate: both old releases compare its
whole line before they open anything else. `cluster.properties` did not change, and keeps its number.

`87a2dff` wrote 2 for the protocol and the data directory, so both are now 3. The directory's number must rise with every
other one, because only a directory of an earlier format makes a node check its peers. Each of `ca6d25b`, `bac4071` and
`87a2dff` was started on a cluster that this version had upgraded, and on one that it had created. In all six cases the
nodes exited, every file kept its checksum, and this version then exported the same rows.

The fixture of `bac4071` first had no `.index`, `.delta` or `.archive` file, because its shards were too small for
them. Its table `orders` now has all 9,000 rows in one shard.
