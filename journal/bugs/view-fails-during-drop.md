# A query of a view failed while another table was dropped

**Found by.** The review of the promises, as a lead. It repeats with a cursor that is declared before the
drop.

**Symptom.** `SELECT ... FROM fdrepair.passes` failed with 42P01 for a table that the query did not read. So
did the other two views.

**Cause.** The view lists the tables first, and reads each one's passes later, by name.

**Fix.** Each table is read by its id. One that disappears before its first row is omitted. One that
disappears later gives 40001, because a part of its rows would be a wrong answer.

**Test.** `ReplacedTableProcessTest.viewOmitsATableThatIsDroppedDuringTheQuery`.
