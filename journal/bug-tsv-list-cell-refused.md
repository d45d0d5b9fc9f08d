# A two-column TSV file with a list in a quoted cell is refused (open)

The tester of the last file fixes loaded a note with nine lines such as `1.<TAB>step`. `06095eaa` accepts it.

## Cause

`UnquotedLines.isSeveralRows` tolerates one malformed line per eight, so it takes the cell for merged rows.

## Fix

None yet. The option that the error names loads the file.

## Test

`FeedProcessTest.loadsAQuotedTsvCellThatContainsAList` is an expected failure.
