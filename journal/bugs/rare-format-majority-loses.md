# A majority of 12:3 in a rare format lost

A tester of repair decisions found that three rows with `214 Bacedi` overwrote twelve with `214-218 Bacedi`, at a confidence
of 0.95.

## Cause

`PriorBound` took each majority that resembles its rival for a possible typo, which is clear only from 6:1.

## Fix

A value that adds more characters to its rival than a typo does is no such suspect. The first attempt also required equal
first characters, and its tester found that `pp. 214 Bacedi` still lost.

## Test

`LocalEvidenceInvariantTest.majorityInARareLongerFormatIsNoTypo`.
