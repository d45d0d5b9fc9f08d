# A lossy copy replaced a long original

The review of the documented limits suspected this for values of over 512 bytes, which a history forgets. It did not repeat
at 600 bytes, because the rows that keep the original show that a pass accepted it. At 2,000 bytes, seven upper-cased or
truncated copies overwrote the original.

## Cause

`ValueSimilarity` compared no value of over 1,024 bytes, although only the edit distance and the parsing of a number need
that bound.

## Fix

The tests for a lossy or reformatted copy have no bound. A source's format is still learned from the sample, so a first load
of a very small source or of unsampled long values is only weighed as evidence.

## Test

`LoadedValueInvariantTest.lossyCopyOfALongValueIsReverted`.
