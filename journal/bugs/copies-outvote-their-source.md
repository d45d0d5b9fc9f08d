# A pass's copies outvoted their own source

**Symptom.** A feed sent wrong streets for 3 rows of 4, and a pass copied them to the fourth. The feed resent its correct file, and the
next pass reverted all of it. The same happened to a feed that changed a value with which a pass had filled NULLs.

**Cause.** The model counted every row that the last pass had accepted as evidence, also one whose cell that pass had written. A
load that returned to an earlier value was therefore stale against the pass's own copy.

**Fix.** One rule: if all accepted rows of a value are copies, and a load has replaced that value in a row whose source had written it,
the copies count as a lossy copy and the loaded value supersedes them. A NULL, a marker, a lossy copy and a malformed value still lose.

The counts do not show which rows are copies, and one reloaded row against three copies looks like any nightly error.

| Way to find such groups | Judgement |
|---|---|
| Read the majority only if the replaced value was itself a loaded change | Free, but misses a value of the first load that filled gaps or won a tie |
| Send every such row to the vote | A row costs about 20 times as much there, and nearly all nightly errors qualify |
| A copy flag in the counted tuple | Every group that was ever repaired would stay a candidate of the screen |
| List the copies on every worker | Grows with all earlier passes |
| **Hold the row's repair, and read only the histories of its majority** (`RetractionCheck`) | Chosen. One count and two rounds, for majorities of up to 16 times the reloaded rows |

Superseding alone was not enough: `Mian` corrected to `Main` lost against ten copies, as a typo of them. Without the copies the
correction would have stood, so they now count as no evidence at all. The price is that a typo in a value's only original spreads,
until the feed corrects it.

**Scores.** Precision and recall of `bench timeline`, pooled over the seeds 7301 to 7303, with their range. The static tables have no
history. Their scores, also with long chains and several typos per row (seeds from 5201 and 52001), are identical to four digits.

| Timeline | `703d3f02` | With the rule |
|---|---|---|
| `billing` | 0.956 (0.947 to 0.962); 0.799 (0.783 to 0.826) | 0.957; 0.799 |
| `billing`, every 5 writes | 0.960 (0.952 to 0.965); 0.808 (0.787 to 0.826) | 0.960; 0.808 |
| `purchasing` | 0.957 (0.952 to 0.964); 0.863 (0.845 to 0.873) | 0.958; 0.863 |
| `purchasing`, every 5 writes | 0.914 (0.827 to 0.965); 0.848 (0.798 to 0.874) | 0.915; 0.848 |
| `rental` | 0.904 (0.889 to 0.924); 0.790 (0.778 to 0.808) | 0.904; 0.790 |
| `billing`, seeds 52001 to 52003 | 0.957 (0.948 to 0.965); 0.814 (0.807 to 0.821) | 0.955; 0.812 |

**The report** called the overwritten cells of each feed its errors, so a feed whose wrong values won looked clean. A rewrite now carries
the only source of its new value, if the vote read those rows, and the report charts both sides.

**Test.** `RetractionInvariantTest`.
