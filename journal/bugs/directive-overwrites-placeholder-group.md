# One edit overwrote 999 customers with a default phone

The tester of [the fix for price histories](prefer-latest-erases-key.md) found that under `prefer edits`, one edited
street was copied to all rows with the phone `123-456-7890`. `prefer latest` did so without an edit. The same tester found
that product `11111` still lost its key.

## Cause

Any preferred value made its key a real one, unless the key was a marker, which `11111` is.

## Fix

An edit is dominant only among at most 32 values. Under `prefer latest`, a default phone and a product with a long history
have the same counts, and either guess destroys the other's values. Beyond 200 values the pass therefore aborts, and names
the key and both remedies. A smaller group follows the directive. Only a missing value was a placeholder despite a directive,
until [the next fix](prefer-latest-overwrites-default-key.md).

## Test

`DirectiveInvariantTest.editDoesNotOverwriteTheRowsOfAPlaceholder`, `newestValueAmongHundredsOrInAnOutlierTripsAGuard` and
`sequentialIdKeepsItsPriceHistory`.
