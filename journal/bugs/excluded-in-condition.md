# `EXCLUDED` in a condition was reported as a missing table

**Found by** a tester, as a lead: `ON CONFLICT DO UPDATE ... WHERE t.a < excluded.a` gave 42P01.

**Cause.** Only assignments recognize that qualifier.

**Fix.** Anywhere else it gives 0A000, and the message says to repeat the inserted value.

**Test.** Two of the unsupported statements in `SqlParserTest`.
