# A tie went to a visible typo or to a stranger's name

**Found by** reading the rewrites of correct cells from an independent tester's generator, on a new seed. "Wrong" is model-labelled.

**Symptom.** Without a directive, `outlonk.com` beat `outlook.com` at 1:1, and `marywoodson721@` beat `karenthomas67@` for Karen Thomas.

**Cause.** The spelling counted a quarter of a nat, which the error rates of two feeds outweigh. A name counted only as a whole word of the email.

**Fix.** A name of four or more letters also counts within a word, and an evident typo counts 1.5 in a tie. So does a value that another dependent spells out,
and its rare letters are no anomaly: `Harson` had beaten `Whitby` beside `gary.whitby970@` at a confidence of 0.99. A value that may be a copy of another cell, such as a first name as the surname, keeps the lower weight.

**Tests.** `WrongRepairTest.tieGoesToTheSurnameWithinAnEmail` and `tieGoesToARareSurnameThatTheEmailSpellsOut`.
