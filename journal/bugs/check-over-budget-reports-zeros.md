# `check --json` over its memory budget reported zeros

**Found by** a tester of passes, with cells of 140 kB on 128 MiB: a rule had 600 rows in violating groups, but 0 applicable rows and
0 minority cells.

**Cause.** The last fallback of `check` runs `verify`, which computes neither, and the JSON had the fields' defaults.

**Fix.** Those two and the two `matches_no_row` fields are `null` with `omits_samples`. They come from the job that exceeded the budget.

**Test.** `ViolationJsonTest`.
