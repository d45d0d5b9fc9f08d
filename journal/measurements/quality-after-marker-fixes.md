# Quality after the fixes of markers and transcodings

The scores had not been rerun since [the changes under `prefer`](../bugs/markers-and-copies-under-prefer.md). The commands are those of [quality.md](../../docs/users/quality.md), with seeds
from 72001, which no fix was developed on. Each cell has precision, recall and error reduction, pooled over the seeds. The spread is the range between the seeds at `703d3f02`.
That build lacks `hierarchy`, whose chains have 8 to 20 rules, so `80c78e6f` stands in for it there.

| Tables | `703d3f02` | With the fixes | Spread |
|---|---|---|---|
| beers | 0.9167, 0.0555, 0.0504 | 0.9125, 0.0550, 0.0497 | 0.000, 0.000, 0.000 |
| billing, every 5 writes | 0.9489, 0.8232, 0.7671 | 0.9492, 0.8255, 0.7712 | 0.017, 0.022, 0.028 |
| billing, nightly | 0.9398, 0.8208, 0.7735 | 0.9396, 0.8228, 0.7760 | 0.013, 0.012, 0.007 |
| claims | 0.9953, 0.9742, 0.9701 | 0.9953, 0.9742, 0.9701 | 0.011, 0.032, 0.036 |
| insurer, 20% dirty | 0.9916, 0.9754, 0.9697 | 0.9923, 0.9752, 0.9703 | 0.000, 0.000, 0.000 |
| flights | 0.8859, 0.8224, 0.7996 | 0.8893, 0.8264, 0.8051 | 0.000, 0.000, 0.000 |
| hierarchy | 0.9437, 0.9411, 0.8934 | 0.9437, 0.9411, 0.8934 | 0.073, 0.082, 0.133 |
| hospital | 0.9579, 0.8939, 0.8546 | 0.9579, 0.8939, 0.8546 | 0.000, 0.000, 0.000 |
| insurer | 0.9935, 0.9769, 0.9731 | 0.9949, 0.9769, 0.9745 | 0.003, 0.005, 0.005 |
| logistics | 0.9673, 0.8517, 0.8442 | 0.9690, 0.8523, 0.8462 | 0.026, 0.037, 0.043 |
| purchasing, every 5 writes | 0.9248, 0.7525, 0.6889 | 0.9260, 0.7654, 0.7054 | 0.042, 0.134, 0.164 |
| purchasing, nightly | 0.8907, 0.7433, 0.6726 | 0.9006, 0.7541, 0.6907 | 0.071, 0.140, 0.163 |
| random | 0.8702, 0.6434, 0.5674 | 0.8824, 0.6434, 0.5781 | 0.291, 0.597, 0.674 |
| rental, nightly | 0.9172, 0.7885, 0.7374 | 0.9158, 0.7889, 0.7365 | 0.130, 0.094, 0.142 |
| insurer, repeated errors | 0.9781, 0.9389, 0.9287 | 0.9794, 0.9388, 0.9299 | 0.007, 0.012, 0.011 |
| tax | 0.7333, 0.0110, 0.0105 | 0.7333, 0.0110, 0.0105 | 0.000, 0.000, 0.000 |

No score of a table with several seeds fell by more than its spread. Beers has none, and still has the loss that [the earlier fixes](quality-after-pass-fixes.md) brought. The one table with 20% dirty rows lost 0.0002 of recall.

These seeds are harder than those from 53001: both builds score lower on `purchasing` and `random`. So those figures of the manual fell, although the engine did not get worse.
At `280875c5`, a value of another type was missing under every directive, and `purchasing` had a precision of 0.9033 and 0.9280. That rule was withdrawn, because it overturned a correct majority.
Other commits lie between the two, so the difference is not isolated.

## The log of `logistics` seed 88102

Its digest was reported to differ between `80c78e6f` and `89c09be8`. It does not: the two builds have equal digests at 14 sizes from 10,000 to 1 million rows, and on 11 further seeds. The build between
them, `280875c5`, differs at 40,000 rows and from 400,000 to 600,000, and on three of those seeds. In the four such tables that were compared, the scores and the wrong decisions are equal. At 40,000 rows, one bin's mean confidence differs in
the seventh decimal, and the digest includes confidences. So the comparison must have used a build from before the withdrawal of that rule, and the present log is the old one.

## After the word count's removal

`89c09be8` against `beffd126`, with seeds from 314001. The cells are as above.

| Tables | Both builds |
|---|---|
| insurer; 20% dirty; repeated errors | 0.9947, 0.9765, 0.9735; 0.9935, 0.9757, 0.9722; 0.9836, 0.9412, 0.9336 |
| claims | 0.9921, 0.9669, 0.9595 |
| logistics | 0.9690, 0.8537, 0.8482 |
| hierarchy | 0.9539, 0.9507, 0.9109 |
| random | 0.8912, 0.7137, 0.6452 |
| The four public tables | As above |

66 of the 67 digests are equal. In `logistics` seed 314002, one bin's mean confidence differs in the ninth decimal. Fifteen timelines of `billing`, `purchasing` and `rental` have equal scores, and one has such a difference.
