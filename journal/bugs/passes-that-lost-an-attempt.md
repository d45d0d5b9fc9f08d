# Four ways in which a pass lost its attempt or its index

None gave a wrong answer. Each repeated a pass's work after a fault that should cost only seconds.

## A replay on a node with another heap

On 64 machines, all four replays of one node differed in their first two rounds. Its heap was 1 MB larger than its neighbors'. The budget, a third of the heap, is part of the
count's first reduction. `ReplayTest` confirmed that, and two more inputs of the same kind: the free memory sizes batches and ranges, and each thread of a scan aggregates its own rows.

| Option for the free memory | Judgement |
|---|---|
| A fixed share of the limit | A crowded node would exceed its memory, where it now takes smaller batches |
| Log what each worker has measured | The lookups of a batch leave before the round that would carry the figure |
| **Each round reduces the minimum of all hosts, and logs it with its result** | Eight bytes per round. The figure can be one interval old. The largest number of batches decides the rounds anyway |

A round that a new epoch repeats keeps its first figure. The budget, the limit and the thread count are the minima of the survey. In the next run on 64 machines, no replay differed.

## A full plan during a handover

A dry run took 87 s in place of 28, when it began 0.2 s after two slow nodes had started to hand over their leaders. Its logs were not kept, so **the cause is not proven**.

273 simulated passes that began up to 1.5 s after a verdict all used the index. One way to the symptom exists, though. If the successors' heartbeats arrive first, the slow node has no
shard, but still claims to lead. So does a lost node, and the coordinator omitted both. That costs the index if the node has the only copy of a part, and copying had taken 155 s in that run.
The coordinator now asks such a node. A pass that finds parts and cannot use them logs why.

## A coordinator that is lost after the workers' end

"The last attempt has no workers." We killed or paused a node at a random moment in each of 200 simulated passes, the coordinator in 150. Five took a second attempt:

- Three faults came before all workers had started. That attempt has done nothing, so it stays so.
- Two came after the coordinator had released the workers, and before it had recorded its decision. That includes the prepare step, and cost the whole pass.

Releasing the workers after the decision would pass their handles through every stager. Instead a node keeps the last output of each table for a minute, and the next coordinator polls it as usual.

## Two adjacent losses after a theft

The first real pass under a SIGKILL of each node in turn failed with "worker 3 omits a call". Both ends log a call. After a loss, both ends can be on one node, and its own loss
then removes the call. A lookup is simply repeated, but the tasks that a thief gets depend on timing. Thieves then chose only workers with which they could never share a node, and the same run took one attempt. Stealing has since been [deleted](../measurements/second-night-on-64-machines.md#the-switches).

The simulator had missed it, because **its tests of stolen tasks stole nothing**: a worker had three tasks, of which two were left when a thief asked, and three are needed. No assertion checked
that a theft had happened.
