# A tie went to a visible typo or to a stranger's name

**Found by** reading the rewrites of correct cells from an independent tester's generator, on a new seed. "Wrong" is model-labelled.

**Symptom.** Without a directive, `outlonk.com` beat `outlook.com` at 1:1, and `marywoodson721@` beat `karenthomas67@` for Karen Thomas.

**Cause.** The spelling counted a quarter of a nat, which the error rates of two feeds outweigh. A name counted only as a whole word of the email.

**Fix.** A name of four or more letters also counts within a word, and an evident typo counts 1.5 in a tie.

**Test.** `WrongRepairTest.tieGoesToTheSurnameWithinAnEmail`.
