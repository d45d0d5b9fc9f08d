# Least odds for each kind of repair

## Problem

On an independent table, rewrites with a confidence above 0.99 were right 92% of the time. On the tuning timelines of
[two-entities.md](two-entities.md) the figure was 95 to 96%. The gaps between costs are large whenever the model lacks the
true explanation, so they cannot bound that risk.

## Where the confident mistakes were

Wrong and all rewrites above 0.99, by the kind of the old value and by whether other dependents confirm the key:

| Repair | Tuning timelines | `billing`, `purchasing` | `random` |
|---|--:|--:|--:|
| A plausible key is recovered | 104 / 417 | 0 / 22 | 15 / 76 |
| A plausible value, key not confirmed | 181 / 543 | 2 / 117 | 156 / 1,963 |
| A plausible value, key confirmed | 86 / 1,741 | 35 / 516 | 40 / 3,406 |
| A variant of the new value | 98 / 11,238 | 17 / 4,362 | 6 / 1,343 |
| NULL | 0 / 910 | 0 / 602 | 15 / 1,530 |

With a confirmed key, the mistakes were values that a load had changed, and majorities of less than 8:1.

## Options

- **A temperature on all gaps.** Not tried: the wrong decisions had confidences up to 1.0000, and NULLs and typos were
  already calibrated.
- **Chosen: least odds for a plausible old value.** They are 0.08 if the key is unconfirmed or replaced, and otherwise 0.06 times
  the ratio of the rows, or 0.03 after a load. All stay below the odds of 0.11 at which `~>` withholds a rewrite.

| Tables | Right above 0.99, before | After | Share above 0.99, before | After |
|---|--:|--:|--:|--:|
| `gen` | .950 | .982 | 15% | 13% |
| `chain` | .962 | .985 | 13% | 11% |
| `ent` | .991 | .998 | 64% | 57% |
| `random` | .975 | .994 | 72% | 49% |
| `billing` | .988 | .998 | 21% | 18% |
| `purchasing` | .993 | .995 | 28% | 26% |
| `insurer` | .999 | 1.000 | 98% | 79% |
| Flights | .939 | .929 | 29% | 15% |

The price is that a fifth of the right rewrites of `insurer` now have 0.9 to 0.99.

Two smaller changes followed. A placeholder has at most 0.95: on Tax, 409 rewrites cleared a default zip at 0.9995, and NULL is
not their true value. And an exception to an exact rule no longer competes with an edit that spreads: it did not pay for its
rows, so large right decisions had confidences below 0.2.

## A third value

On Flights, most of the confident mistakes filled a NULL or replaced a malformed time, in a group whose vote was as close as 13:11.
The confidence only compared the old value with the new one. The least odds of 0.06 times the ratio of the rows now also
apply to the greatest third value, if it has several rows.

| Version | Decisions of Flights above 0.99 | Right |
|---|--:|--:|
| Before | 139 | .885 |
| The third value from the dispute's sides | 86 | .895 |
| **The third value from the group's counts** | 23 | .957 |

The first attempt missed the unambiguous repairs, whose disputes have only two sides. On `insurer`, `logistics`, `random`, Beers, Tax
and Hospital, the share above 0.99 fell by at most 0.002, and precision and recall are unchanged.

## Not done

The one remaining mistake on Flights takes `12:00 p.m.` for `12:00noon`, against a ground truth of `12:00 a.m.`. All 19 on Hospital are the
rows of its only Alaskan hospital under `MeasureCode -> Stateavg`, a rule that lacks the state. `ak_hf-1` against some 40 rows of `al_hf-1`
is one row with one other character, as the table's typos are. The same edit in the same source's rows is also
what a format error looks like, so no bound that spares typos and formats can cover it.
