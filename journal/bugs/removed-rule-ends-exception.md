# The determinant of a removed rule ends an exception (no bug)

A lead of the tester of the review workflow, judged by reading the code. A mark stores the determinants of the rejected
pass's rules, because the user confirmed the value for those. Ending the exception returns the cell to `verify` and
hides no violation. `docs/review.md` did not cover the case, and states it.
