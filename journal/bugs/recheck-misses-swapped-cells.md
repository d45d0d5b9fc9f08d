# Lead: an indexed pass could miss swapped cells

The review of the documented limits noted that the checksums of an indexed pass do not show changes that keep each column's
multiset of values. That matters only if the search for changes misses them too.

It does not repeat. `IndexedPassTest.passFindsSwappedCells` swaps two cells after the index is built, by edits and by a load.
The indexed pass has the log of a full pass, and the broadcast pass leaves no violation. The search compares the cells of
paired rows by value, and uses no checksum; the checksums are only a second test of that search.
