# A purge deleted an unrelated resolution

**Found by** independent tests of 0.3.0. The purged person's surname was `Allston`, and a reviewer had resolved a zip's city to `Allston`. The resolution
disappeared, and the next feed's wrong city stayed. Votes and decisions of other rows got `[purged]` in the same way.

**Cause.** `PurgePlanner` tested each value for uniqueness in its column, and then kept only the text.

**Fix.** A purged value is a column and a text everywhere: in resolutions, source statistics, votes, and the keys and cells of decisions.

- A vote and a decision's key name no column, only a rule's index, and a shard knows no rules. The request therefore has the columns of every rule that a pass has used.
  A map from each operation to its rules would be exact, but grows with the passes, and an overlay's file does not name its operation. So if two versions of the rules have
  different columns at one index, both count.
- The alternative, to redact only texts that no other row has in any column, needs no rules. It was rejected: a surname that is also a city would then stay in the keys of decisions.
- Columns alone were not enough. If a feed has just overwritten a resolved group, the purged row can be the only one with the resolved city. A resolution now stays whenever
  another row has its key.
- A history shows 200 characters of a value. No row equals that text, so every long value counted as unique. Now its prefix must be unique.

Messages are free text, so they still lose a unique value of any column.

**Cost.** One more scan for each resolution that quotes a unique value. Nodes of 0.3.0 ignore the columns, and redact as before.

**Test.** `PurgeRedactionTest.textOfAnotherColumnStaysInLogsDecisionsAndResolutions` and `resolutionOfOtherRowsStaysAlthoughOnlyThePurgedRowHasItsValue`.
