# A statement that was described before Bind got 26000 after its table was re-created

**Found by** the developers, as a lead. It repeated at once.

**Cause.** Describe answered from the connection's cached schema. The execution then found the new table, whose columns differed
from the description.

**Fix.** A description that cannot wait for the execution asks the controller whether the cached table still exists. If no answer
arrives in 1 s, the cache is used, so that queries keep working without a controller. A statement that was described before the
table was dropped still gets 26000, because the driver would mislabel the cells.

**Cost.** One controller read for each Describe of a `SELECT` that Execute does not directly follow.

**Test.** `ReplacedTableProcessTest.statementIsDescribedWithTheSchemaOfTheReplacementBeforeBind`.
