# Broken links between live nodes

## Problem

In a run on 400 machines, two live machines could not reach many of their peers. The coordinator reached
both, so it never excluded them: a pass waited for ever, and `verify` failed. Among 160,000 links some are
always down.

## Options

| Option | Result |
|---|---|
| Repeat a chunk for longer | The first answer: 100 tries in place of 20. It only postpones the failure. |
| Exclude a node with broken links | Not built. It must first give up its shards' leadership, it restarts the pass with uneven work, and one broken link does not say which end is at fault. |
| Relay inside the exchange | Not built. Heartbeats, polls and the steps of a commit cross the same links. |
| **Relay below all services but Raft** | `rpc.relay` wraps the node's transport. Callers already repeat lost requests, so none had to change. |

A failed call starts a search: one direct probe and two through the caller's neighbors. If none is answered,
the next search tries the four neighbors of each end. Neighbors share Raft groups, so a node that still leads
a shard normally reaches one of them. Any answer on the direct link ends the detour.

The first version also probed through a random node, every 2 s. On 1,000 overloaded nodes a slow controller
looks like a broken link to everybody, and random probes each open a TLS connection. Candidates are now
fixed, and the interval between searches doubles up to 16 s.

## Measured

On 100 two-core machines, two were each cut off from 49 peers, the controller's leader included
(`ip route add blackhole`). One run, with the coordination code of `e3d2246`:

    fdrepair bench --cluster DIR --rows 50000000 --cores 200 --write-rate 5000 --read-rate 1250 \
        --warmup-passes 1 --audit-rows 200000 -P placeholder-share=0.0075

The load, the dry run (27.7 s, with compilation and the searches), the pass (10.2 s, one attempt) and `verify`
completed, and no request failed. There was no run without the broken links for comparison. In the simulator,
a link that breaks during a pass costs 4 to 6 s.

## Clients

A client wraps its transport in the same class, and searches among the target's neighbors. The target sees
the relay's role, so each role has a forwarding method of its own, and the relay checks the inner method
against its own dispatcher. Forwarding inside `client.routing` was not built: it would have missed loads and
scans, which call nodes directly.

## Limits

A route has at most one relay. If no candidate connects two workers for 45 s, the
attempt fails and the pass starts another.

## Finding the broken links of all hops at once

A job found each broken link by a timeout when it first used it: first those of the reduction tree, then those of each bundle hop.
`BrokenLinkTest`'s bound of 20 s had held for its seed by chance: seeds 1 to 4 took 17.3, 20.2, 21.0 and 17.6 s at `bac4071`. A worker now
connects to the receivers of all hops when it starts, and they take 12.0 to 13.2 s.
