# 421. Whole islands refuse reads of current copies

**Found** by a model that played whole scenarios at d3c70b5: 39% of reads on `waypoint` got `catching-up`, and 3 to 4% on `harbor`.

**Cause.** Three faults multiplied. [A guess](10-late-first-frame.md) dated a gap of one second back past 40 s. Its alarm stopped every item on every device with the same catalog. And nothing could end an alarm, so it lasted 24 s.

**Fix.** [The rule](../../docs/design.md#doubt) now answers each.

- **Evidence.** The guess waits until the gap has outlasted the flood, and stays on the device that makes it. There is no alarm before there is doubt, so an alarm has no age. Three thresholds and the merging of ages went with that.
- **Owners.** Devices with an old gap trade a tally of 98 bytes. Each of 32 lots of owners has its own clock and alarm.
- **An end.** The origin gives the all-clear, which counts on whoever has all the news of its teller.

| Each row has those above it; one run each | Run | `catching-up`, % | Device-seconds in doubt |
| --- | --- | --- | --- |
| d3c70b5 | `waypoint --crews 16 --seconds 400 --seed 11` | 39.7 | not counted |
| The guess is local; tallies; an alarm ends on the word of the neighbour that brought it | the same | 0.0004 | 4,902, before the scored half |
| A first frame counts only once the gap is 12 s old; the all-clear | `waypoint --seconds 600 --seed 12` | 2.3 | 7,842, from one alarm |
| A laggard's digest widens | `waypoint --seed 12`, stopped after 950 s | not scored | 23 |
| All later fixes | `waypoint --seconds 600 --measure-from 100 --seed 17` | 0 | 0 |
| The same | `harbor`, the same flags, seed 18 | 0.002 | 34, with no alarm |

In the second row miss fell from 62.6 to 37.9. With the third, `harbor --crews 16 --seconds 400 --seed 11` went from 4.2% to 0.002%, its miss from 39.4 to 37.5, and nine misses in ten were told in 0.92 s instead of 5.0.
Tallies were not measured apart. They saved nothing in the alarms of these runs: after 40 s at 2 writes a second, nearly every lot of a laggard differs. They matter where one edit is stuck.

**The widening.** A digest's length followed the changes that its device had lately learned. One that heard nothing therefore sent the shortest, just when its neighbours needed the longest to see that it merely lagged.

| Other option | Verdict |
| --- | --- |
| No guess at all, since a link that carries nothing joins no island | the promise allows it, but a reader beside hidden senders would serve an old copy for 32 s longer |
| Each device states a time up to which it has all the island's news | a minimum over neighbours stands still in any ring. Not built |
| An alarm names a device, and ends on whoever has had all its news | exact, and it would replace quotes. But each of a laggard's twenty gaps would cross the island twice. Not built |
| The alarm ends only on the word of the neighbour that brought it | that is mostly a far one, which is not heard again: 250 devices stayed in doubt for 20 s after a cause of 1 s |
| Take up the alarm of any neighbour with more mass | it stopped devices that had the news |

**Wrong guess.** We took a link's first frame for evidence. But a link can carry pieces for 40 s before one beacon crosses, and that beacon differs by news in flight.

**Left.** An alarm that no tally has narrowed still stops its island for about 10 s. In a `waypoint` run that is 1% of the scored reads.

**Tests.** `TestADistrictRefusesNextToNoReadAsCatchingUp` takes 13 core-minutes. At d3c70b5 it fails with 2.8% on `harbor` and 26.5% on `waypoint`. `TestDoubtIsOfOneOwnerAndEndsWithItsCause` fails there too.
