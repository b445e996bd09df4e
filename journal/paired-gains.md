# A winner needs an interval

## The problem

`lab compare` called a policy the winner if it missed least on every seed. Of two equal policies, one does that in half of all comparisons
with two seeds, and in a quarter with three, which the pages recommended. The same pages gave "0.0% miss" for a run that scored no read,
and a mean under the heading "longest".

## Options

| Rule | Equal policies give a winner | Verdict |
| --- | --- | --- |
| Least on every seed | 2^(1-n) for n seeds | a sign test, which needs six seeds to get under 5% |
| The policies' own ranges do not overlap | | not built: seeds differed by 2.7 points where the gap between policies varied by 0.8, so it would hide real gains |
| Bootstrap of the paired gaps | | not built: three gaps of one sign resample to an interval of that sign, so it is the first rule again |
| **Student's interval on the paired gaps** | 5.4%, 5.1% and 4.9% with 2, 3 and 10 seeds | chosen |

The measured shares are of 4,000 synthetic comparisons each (`TestEqualPoliciesSeldomGiveAWinner`). Their gaps are normal, which is an assumption:
a miss over many thousands of reads should be near it, but a seed with a rare collapse would not be.

The winner must clear the interval against every other policy. That is harder than beating one, so several rivals need no correction.
Each setting of a sweep has its own 5%.

## What the plain formula got wrong

With one read a seed, two seeds can both give a gap of exactly 100 points. The spread is then 0, and the interval a point. The spread now counts as at least
one read's worth: no winner in 4,000 with one read and two seeds, and 6 with five reads and three.

## Islands

The live map left out a muted or deaf device, and the report counted it as an island of one, so a row of five with one muted and one killed had 2 islands on one page and 3 on the other.
The map also used one instant, and the report whole seconds. Mending only the first would have left two routines to drift apart, so the map now
hands its latest seconds to the report's own. Such a device still answers reads, in an island of its own as the checker sees it, so the report's count stands.
`lab trace` describes movement alone, and still leaves out radios that are off.
