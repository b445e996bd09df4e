# 1820. A guess about a smothered neighbour puts a few devices of a gathering in doubt

**Made rarer, and still open.** **Found** by the long test `TestNewsKeepsUpBesideBulkSenders/a_gathering`, which failed at e9eac321 and 521c84fa with 11 device-seconds of doubt among 320 devices.
It was no regression of [claims](../claims.md): d600f253 passes the test's seed, and fails others about as often.

**The doubt.** Two devices first heard a close neighbour at 44 s, and seldom after that. At 65 s it had news that they lacked. They took it to be smothered, and so to have been there for up to 32 s before its first frame.
That is a device's own guess, so the doubt did not spread. It was not weakened: it covers a neighbour that has truly been drowned all along.

**Why the news had not come another way.** It had reached nobody in their half. In a crowd a few devices ask, and all who overhear them put off their own questions; one of the two never asked at all.
Beside bulk senders, most of those few questions or their answers were lost. Each loss cost a whole `patience`, which grows with the number of neighbours and was 1.6 s, though the one device that is asked answers within half a second.
The first question went at 49 s, the first filter crossed at 56 s, and the first that brought the other direction's news at 65.5 s.

**Change.** From about 80 neighbours on, a level device repeats a lost question three times as soon and as often, and in each hush (`asksForMany`). In a jam it does not. Frames, the test and the rules of doubt are unchanged.
`TestAQuestionInACrowdCrossesInTheNextHush` fails without it.

| The same case | Seeds 1 to 12: runs with doubt, and its device-seconds | Slowest notice, mean | Seeds 13 to 24, played after the choice | Slowest notice, mean |
| --- | --- | --- | --- | --- |
| d600f253 | 2 (seeds 8, 12), 2 | 30.4 s | not played | |
| 521c84fa | 3 (seeds 1, 5, 8), 22 | 27.9 s | 0 | 28.8 s |
| **The change** | 1 (seed 9), 1 | 25.6 s | 0 | 24.7 s |
| Only filters are repeated sooner | 0 | 27.0 s | | |
| Only filters are repeated, in the hush | 0 | 27.7 s | | |
| The change, but only once a sketch has been blurred | 1, 3 | 29.0 s | | |
| A crowd may be `drowning`, with answers repeated in the hush | 5, 26 | 29.2 s | | |
| An overdue gap is not put off (seeds 1 to 8) | 1, 7 | 27.4 s | | |

Nearly any change redraws the test's seed into a pass, and doubt is too rare for these counts to rank the options. So we chose by the time that news takes, and checked that on new seeds.
News fills 0.048 channels where it filled 0.045. Whole devices in a crowd were not measured.

We first guessed that devices waited for questions to neighbours that lacked the news. A trace showed that nearly all who were asked had it.

**Left.** A merge in a gathering still takes about 25 s, of which 9 pass before the first question, and its two directions mostly go one after the other. A smothered neighbour that is ahead meanwhile still causes doubt, as on seed 9.

[Doubt by site](../doubt-by-site.md) does not bear on this, since the doubt is a device's own and crosses no link. Devices' own verdicts of all kinds refused 0.02% of the reads on its two rigs, so nothing more was tried.

**Test.** The long test `TestASmotheredNeighbourCastsNoDoubtInAGathering` is marked. It plays seed 9, which has 3 device-seconds of doubt, and none with the guess taken out in a scratch copy. A change may redraw that seed, so the mark allows a pass.
