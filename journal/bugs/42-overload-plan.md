# 42. The overload plan of 640 devices loses saved versions

**Found** by the black box at 41fce4a, in one run with 116 wipes in 6 minutes.

**Showed.** 26 saved versions were on no disk without excuse, and 23 rules were broken.

**Cause.** In the worst places the repairs need [89 to 115% of the channel](../outside-check.md). That explains late repairs, but no wrong answer.

**Fix.** Not tried yet. Bugs 104, 105, 106 and 55, which also stalled repairs, are mended.

**Test.** `TestLargePlans/overload`, marked for the six rules whose breaches were recorded. It needs the machine to itself, so CI does not play it.
