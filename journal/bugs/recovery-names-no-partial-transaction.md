# A recovery did not name the transactions that it left partial

**Found by** independent tests of 0.3.0.

**Symptom.** After `recover --accept-data-loss`, transfers had one of their two rows. The command only said that this may happen.

**Cause.** A commit record is deleted once all shards have applied it, and the survivor has never seen the transaction, so no one knew it.

**Fix.** Each replica lists the latest parts that it has applied, in one queue per other shard, and keeps them in its checkpoints. The primary knows the prepared shards and each of those knows the primary, so no message had to change.
The command reads the lists before it promotes anything, from any replica, and reports the parts that a survivor lacks. It asks the survivors again afterwards, because they apply the end of their logs only as leaders.

| Option | Why not, or why |
|---|---|
| Two counters per pair of shards | Exact for ever, but says only how many transactions are partial |
| One queue per shard | The running shards' transactions evict those of the lost shard within seconds |
| Compare the lists after the recovery, or freeze them at its markers | New transactions evict the entries, and one transaction can span tables whose markers are seconds apart |
| Keep the lists only in memory | A survivor has usually restarted |
| **A queue per pair, read before the promotion** | Chosen |

On five processes, it named exactly the 3 of 12 missed transactions that were partial. That run also showed their times as 1970, because a commit time is logical, so the list has the client's clock.

**Cost.** A checkpoint grows by about 50 bytes plus one key per entry, for about 1,024 entries. A survivor that was down for long has missed more than that, and the command then says that its list is incomplete.
The transaction [stays partial](recovery-open-cases.md).

**Test.** `MissedChangeRecoveryTest.recoveryNamesExactlyThePartialTransactions` and `RecentPartLogTest`.
