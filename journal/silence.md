# Doubt beside hidden senders

A reader rejoined 104 m from two holders, while a crew that they could not sense wrote flat out 148 m beyond it. On 3 seeds of 30 it still served its old copy after a minute.
With a crew beyond each end it was 19 of 30. [Reminders](doubt.md#a-reader-beside-hidden-senders) had not mended that, because the writers' news gives the reader more than the holder, and
then neither digest explains the other. Doubt failed in three ways. Its clock began only when the link looked steady, stood still without a fresh state, and went with the link.

A count of frames by their phase showed why so little crossed. Bulk stopped being queued for 40 ms but ran on out of the radios for 20 to 30, and clocks differed by a tick or two.
Frames sent in the window got across 15 to 50% of the time, and others 5%.

## Has it left, or is it drowned?

| Option | Verdict |
| --- | --- |
| Keep every gap while the channel is busy | `harbor` is always busy, and crews part with gaps open. They would refuse reads until they met again. Not built |
| Doubt whenever the channel is busy and nobody is heard | the same. Nor can a device sense one sender through a 20 ms tick |
| Go by positions | kept as one sign. Some devices have none |
| Call the neighbour by name in each hush, and count the silence only there | chosen |

Distance weakens a link both ways, and interference only at one end. So a call says whether its sender hears the other well, and since when their catalogs have differed.
One call that gets through then sets the clock back to the meeting. Calls ride in the message of the state, and cost beacons no byte but a flag.
Repeated questions are answered again in a hush, and state a need for air.

## The chance that is left

Let *p* be the chance that a frame crosses in a hush. With one end drowned, the other calls from 12 s on, so 20 hushes are left before the minute ends. Once one has been heard, it takes 21 unanswered calls to give up.
So doubt fails with a chance of at most **2(1 − p)^20**, and that matters only if the news has not crossed either. With both ends drowned nobody can say that it hears well, and six failed exchanges end the gap: **(1 − p²)^6**.
Both take losses to be independent, which they are not while two hushes are out of step.

`TestDoubtFailsNoMoreOftenThanItsFormulaSays` lets only states cross, and only in hushes. Of 1,000 seeds:

| *p* | Failed before | Giving up after 7 calls always | Now | The bound |
| --- | --- | --- | --- | --- |
| 0.15 | 1,000 | not run | 41 | 77.5 |
| 0.3 | 986 | 101 | 1 | 1.6 |
| 0.6 | 718 | 1 | 0 | 0.0 |

On whole devices, with the hush, seeds 2001 to 2200 of each row. The last column is when the news arrived, in seconds: the median, and the 99th percentile.

| Drowned | Old copy served after 60 s | News |
| --- | --- | --- |
| the reader | 0 | 7; 109 |
| the holders | 0 | 6; 39 |
| the reader, on which two more depend | 0 | 6; 13 |
| the reader, and nobody has a position | 0 | 7; 55 |
| both ends | 1 | 37; over 150 |

The one failure is traced under [A hush that is quiet](#a-hush-that-is-quiet).

Before the hush existed, calls in the plain window took the first row from 3 of 30 to none, and left both ends at 18. Counting a neighbour by its position took that to 2, and the hush to 0 of 20.

## Needless doubt

The share of reads refused as `catching-up`, in `edits --crews 12 --seconds 700`. Each row is one run, and one false alarm costs about 0.4%.

| | % |
| --- | --- |
| The last release | 0.002 |
| The clock runs from the gap's start; near is judged by the tail of the delivery curve; being behind still silences bulk | 3.0 |
| Near is judged by the farthest sightings; calls begin though others stand for the gap; a link that has just improved starts a new clock; only waiting frames ask for air | 0.005 |
| 21 calls after any word that the neighbour hears this device | 0.46 |
| Only after its word that it hears it as on a good link; a gap that others attend to is left to them | 0.000 and 0.44 |
| The alarm for a silent neighbour waits until 50 s; the new scheduler | 0.010 |
| A poor link's gap is left to others at once, which ended a false alarm on the bench among 60 (kept) | 1.7 |

That last figure is one false alarm of about 25 s, and whole harbors then had 0.6 to 4.1%. A device among 60 heard a piece in most hushes, so its calls to a neighbour that had left did not count.
Those pieces came from senders that were in step and had been held up in their radios. Only a sender that is out of step fills every hush, so now only one whose beacon has not shown the same time within two minutes voids a call.

| `edits --crews 12 --seconds 700`, one run each | Calls voided | `catching-up`, % |
| --- | --- | --- |
| Before | not counted | 1.87 |
| The quiet hush, below | 26% | 0 |
| Senders that are in step void nothing (kept) | 3% | 0 |

The middle row was luck. With the last, no gap that counted reached 35 s, there or in `harbor --crews 20 --seconds 700`.

With the last row but one of the first table, `small --seconds 900` had none, as before, and `forks --crews 12` 0.002% against none.

The curve's tail put the radio's edge at 230 m, because losses are counted only on links that are up. **Crowds** failed too: among 200 neighbours all called at once, the calls jammed the hush, and every device was in doubt
for about half a minute. Pacing them made giving up take a minute. So a device with more good links than a filter lists leaves such gaps to the others.

## A hush that is quiet

The guess was that the shared clock lagged by the time that beacons wait in queues. It did not: clocks that had met agreed within 12 ms. Traces of slow meetings with both ends drowned showed five other causes.

| Cause | Change |
| --- | --- |
| Writers' lists, beacons and custody talk filled the hush. Frames of one tick start together, so a short one spoils a call as a piece does | On busy air only news, beacons and challenges go in a hush, and needs in its first 20 ms. Bulk senders' beacons go then too, and calls after. The hush fell from 80 ms to 60, and the clock's unit from 4 ms to 2 |
| Two clocks stayed 64 ms apart for a minute. Twenty frames crossed, but no beacon | A bare beacon, with the time and the position, rides in the frames of a device that calls or asks over a poor link |
| A comparison used up its four tries in 2.2 s, so its second question never saw a hush | A drowned question is repeated only in hushes |
| The drowned neighbour's own sightings pulled the horizon in to 109 m, so it no longer seemed near | A neighbour counts for the horizon once in 12 s |
| One answer of "not well" at such a moment reset a gap of 30 or 40 s | An answer has the same 8 s of grace as a beacon |

| Both ends drowned, each row with those above it | Seeds | Old copy served after 60 s | News in s: median; 90th percentile |
| --- | --- | --- | --- |
| Before | 2001 to 2060 | 2 | 47; 105 |
| The quiet hush and bare beacons | the same | 3 | 19; 93 |
| Questions repeated in hushes | the same | 0 | 15; 45 |
| The same, with senders in step voiding nothing | 200 to 399 | 1 | 17; 45 |
| Tried and dropped: bulk senders call in their own part of every other hush | the same | 1 | 18; 39 |
| The horizon and the grace (kept) | the same | 0 | 17; 41 |

Seeds 200 to 399 are the test's own, and the last change was found on them. On them, none of the 800 meetings with one end drowned failed either, and the news took 39 s at most.
With that change, `edits` again had no `catching-up`, and one gap reached 35 s.

**What is left.** Hushes that are out of step are no use until one frame has crossed by chance, and the clock of doubt starts only then. With the clocks of both ends and one crew of writers set minutes apart at the meeting,
1 of 40 meetings failed, at 64 s: its first frame crossed after 20 s. That was before the last row. The time in every piece would shorten the wait at one of the two hops, for about 4 bytes a piece. It was not built.
