# The undo of a load reverted the repair of a trusted row

**Found by** the tester of loads, as a regression of 7aff034e.

**Symptom.** Twenty trusted rows had `Springfield` and one had `Riverton`. A load added one untrusted `Springfield`, a pass repaired `Riverton`, and the load's undo restored it, although the vote without the load was 400 to 20.

**Cause.** A log counts cells without their weights. The undo subtracted the rewritten row's own weight from the lead, but counted each winning row once.

**Fix.** Under `trust`, a rewrite that the load seems to have decided is doubtful. `IndependentRowCounter` sums the extra weights of the rows that have the winning value and owe it neither to the load nor to a pass, and the rewrite stays if they restore the lead.
The other losing rows are rewritten, so they count with the highest weight. The scan thus only keeps rewrites that would have been reverted. Counting every row with the rewritten row's weight needs no scan, but would keep a value with which untrusted loaded rows have outvoted a trusted one.

**Cost.** Such an undo scans the rules' columns, as one [after a purge](load-undo-miscounts-missing-voters.md) does; it was not measured again. Until `finalize`, and beyond the limit of doubtful rewrites, the undo reverts them, and the next pass repeats the right ones.

**Test.** `LoadUndoTest.keepsARepairThatOtherTrustedRowsHaveDecided`.
