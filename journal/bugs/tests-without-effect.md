# Three tests passed without their fixes

The reviewer of the design removed each fix, and its test still passed.

## Cause

`PlacementChangeTest.promotionSurvives...` used one seed, which a later change of the reconciler moved past the case.
`IncrementalBaselineTest.failedBuildsDoNot...` restarted a controller member, and each new term reset the delay under
test. `MalformedExchangeTest` seldom mutates an element count.

## Fix

The first runs seeds 1 to 8. The second kills a node without a controller member during two builds. `MessageReaderTest`
gives both readers a count that their message cannot hold. The second seed of `MalformedExchangeTest` stays, under a
name that says what it checks.

## Test

With each fix removed again, 7 of the 8 seeds fail, the second test fails, and `MessageReaderTest` fails.
