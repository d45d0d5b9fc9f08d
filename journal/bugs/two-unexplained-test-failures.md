# Two tests each failed once in CI (not reproduced)

**Found by** CI before 0.3.0. No log of either failure was available.

| Test | Failure | Repetitions without a failure | Time of each |
|---|---|--:|--:|
| `HeapLimitProcessTest.mergeOfValuesOfTheMaximumLengthCommitsWithOneNodeDown` | Unknown | 12 of 12 | 38 to 68 s |
| `ReplacedNodeProcessTest`, all nine cases | A timeout | 4 of 4 | About 95 s |

They ran unchanged at `8db047c4`, on 32 cores with a load of about 100. So few runs cannot exclude a rare failure, and nothing was changed.

**Leads, from reading.** The first test's staging still has [unreserved copies](parallel-staging-ends-node.md), so the last defence can abort its pass. The second chooses its spare and retired ports when the
class starts, and binds them up to a minute later. Another test's cluster can take them meanwhile.
