# The model of random passes

The tester of the engine compares random sequences of loads, writes, passes, undos and rejects with a model. Its first model reported problems in
19 of 80 seeds after the fixes, because it required six fixed bugs: a reference's missing value won, a repeated write ended an exception, an undo
rewrote an excepted cell, a reject claimed an exception that it had not recorded, a later rule's determinant was ignored, and a reject ignored a
changed determinant.

The model was updated to [review.md](../../docs/users/review.md) and [rules.md](../../docs/users/rules.md). It predicts exceptions and restored cells, and reads
neither from the product. A tester who wrote none of the fixes compared both models, corrected the new one, and found it stricter in three checks
and looser in none. Three of its 225 seeds with frequent rejects found two bugs of `reject`, which are fixed.

At `21a85c72`, the new seeds 80000 to 80299 pass on clusters of one and three nodes: 1,377 commits, 289 rejects and 175 undos.

At `e97ab771`, one of the seeds 90000 to 90299 differed, as it does at `f46f5f96`. The model lacked the [documented rule](../../docs/users/review.md) that a
determinant which the same `reject` restores has not changed. With it, that seed and the seeds 91000 to 91299 pass. Nobody else has checked this addition.
