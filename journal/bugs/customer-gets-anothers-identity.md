# One customer got another's name, date of birth or id

**Found by** independent tests of 0.3.0.

**Symptom.** Of two strangers with one id, the one without a phone became the other in 32 of 32 pairs. Under `prefer latest`, one row with a mistyped id replaced an established
customer, or took the id from its four rows. Customers with one phone got one name under a false `phone -> first_name, email`. Members of a household merged in most pairs.

**Cause.** `EntityTerm` was a bounded cost, which the savings for a filled NULL and a corrected "typo" outweighed, and it exempted every repair with a time. Each column had
its own vote, so a name could be replaced before its row left.

**Fix.** `EntitySeparation` marks the groups that a row shares with another entity, and no candidate takes a value from those. Times and trust do not count there. A row has one
lead in all their identifiers, and the winner changes nothing until the loser has left.

**Cost.** A row whose whole record was overwritten with another's now loses its key. Precision on `random` fell by 0.002; see [the design note](../design/invariants-as-conditions.md).

**Test.** `CustomerInvariantTest.firstPassKeepsEntitiesAndRealValues`, `laterPassKeepsEditsAndEntities` and `customersWhoShareAPhoneKeepTheirNames`.
