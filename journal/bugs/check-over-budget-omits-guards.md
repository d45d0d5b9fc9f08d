# check over its memory budget named no false rule

The review of the documented limits noted that `check` omits its predictions if it exceeds the budget. In the simulator, a
false rule was reported with 1,500 KiB of free budget, and not with 1,200 KiB. The JSON did not say that anything was
omitted.

## Cause

`check` runs a whole pass. The guards of the first count had their result, but it was lost when the inference ran out of
memory, and the second attempt ran no guard.

## Fix

The second attempt runs the guards of the first count, which costs one more count. The JSON has `omits_forecast` and
`omits_samples`. If even the count exceeds the budget, a pass aborts on memory before any guard.

## Test

`MemoryBudgetTest.checkWhosePassExceedsTheBudgetNamesAFalseRule`.
