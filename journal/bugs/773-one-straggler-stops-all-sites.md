# 773. With many writes, one straggler puts all linked sites in doubt

**Fixed** in its stories by [claims](../claims.md), which has the figures and what is left. Found by [3,200 real processes](../region.md), which refused 41% of reads as `catching-up`, at all five sites at once. The simulator does the same from its second minute.

**First guess.** A digest reaches 960 changes, which is 32 s of `region`'s writes and 11 s at its peak. A crew that has been away from a van for longer, and has written anything, cannot be shown to have nothing more until it has caught up.
If that takes 40 s, its richer neighbours raise the alarm, and so does everybody who hears its state quoted. Tallies would narrow it, but are off in a busy flood. The alarm crosses every link. Among 200 crews there seems to be such a straggler nearly always.

By reading, not shown: while an alarm stands, `metAt` dates each new neighbour back a minute, so one alarm may bring on the next.

It shows in five minutes on three cores:

    cairn lab sim region --crews 16 --items 6000 --write-rate 30 --budget 3MB --seconds 400 --measure-from 60 --out DIR

| One run each | `catching-up`, % | Miss |
| --- | --- | --- |
| as it is | 3.26 | 17.0 |
| Oracle: no alarm or quote crosses a link | 1.72 | 16.0 |
| Oracle: a state with less mass raises no alarm, and its quote counts for nothing | 0.52 | 16.0 |

Neither oracle broke a promise in its run, but both can: a poorer device may have the only news of an edit. So neither was kept.

**That guess was mostly wrong.** We held the state behind each alarm against its device's true catalog. In 218 alarms of that run, sampled every 4 s on each device, none was about a catalog that was included, and 179 were about richer ones.
That trace and a second seed's showed three causes:

1. **A gap kept only its neighbour's latest state.** Over a link that carries a fifth to a third of the frames, news comes seconds late, so the latest is never included. Clocks reached 40 s while the oldest version that was lacking had been at the neighbour for 2 or 13. Quotes had the same fault.
2. **A state went out of reach while it waited.** One quote reached 376 changes, and was 412 old when its last version came. It then raised alarms for 16 s with nothing lacking.
3. **One alarm brings on the next**, through `metAt`. Gaps that had just opened were taken to be 60 s old.

**Fix**, of the first two: a clock runs from the last state that is included (`news/trail.go`). Gaps and quotes keep a state every 3 s. To explain an old one, a device sorts its remembered changes by when they were saved.
The state's mass says how many of the newest it lacks, so only those around that point are solved for. Frames are unchanged.

| The command above, one run each: `catching-up`, %, and miss | Seed 1 | Seed 7732 |
| --- | --- | --- |
| 5dc349eb | 2.22, 17.3 | 1.59, 13.4 |
| Oracle: `metAt` dates nobody back | 0.79, 15.3 | 2.02, 13.7 |
| The fix, before `lateAt` made it stricter for quotes | 0.48, 16.3 | 0.04, 11.9 |

| On new seeds, against 6c6f0597 | Seed 7733 | Seed 7734, with 90 writes a second for 300 s |
| --- | --- | --- |
| Before | 2.83, 17.2 | 2.16, 33.7 |
| The fix | 0.05, 13.2 | **3.82**, 31.9 |

No promise was broken. **At 90 writes a second more reads were refused**, which was not traced. A run has only a few alarms, so all these figures are rough. The fix's two halves were not measured apart.

**Why Converged is no weaker.** A clock moves only on the proof that has always closed a gap: a digest explained with 64 bits to spare. Trying up to 500 windows spends 9 of them at most. It moves to when that state was heard, which is earlier than where a new gap would begin.

| Case | Why it holds |
| --- | --- |
| Hidden senders | A state with the hidden edit is never included, and nor is any after it. Silence adds no state. The allowance before a first frame already ended at the last included state |
| An empty relay ([409](409-empty-relay.md)) | No gap is held to it, and a quote's clock moves only if the quoted side's own state is included |
| A lossy row ([530](530-long-lossy-rows.md)) | Witnesses and a relay's start still set a gap's clock back. A quote's clock never passes a quote that named a lacking witness, or was of a richer device in doubt, until that one is included |
| An empty base ([687](687-empty-base-hides-edits.md)) | A far end's clock is unchanged, and alarms cross links as before |

**Cost.** A remembered change takes 8 bytes more. A device with an overdue clock solves for at most two states a second. `TestAJamEndsWithItsLoad`, where all are behind, took 227 CPU-seconds against 198. It ended with 991 versions on one holder against 723, in one run each.

**Left then.** In the alarms that remain, versions had truly been stuck on a poor link for 15 to 100 s, and each such alarm still stops every site. Their number should grow with the crews, so 3,200 devices probably still miss the target of 0.5%.

- Dating back stays. It covers a device that is in doubt and changes its way into the island, and the oracle gained on only one seed of two.
- A quote that was last renewed 20 s ago still ages while others pass it on. Stopping its clock would need another guard for lossy rows.
- A state cannot be explained if it has a version that this device skipped, or if what it lacks is scattered more widely than its digest reaches.
- To spare other sites, an alarm must name owners in a busy flood too. That needs lots that follow sites, and tallies that leave out what is in flight.

**Tests.** `TestStragglerAtOneSiteStopsNoReadsAtAnother` has lost its mark. `internal/news/trail_test.go` has the parts.

## The second fix

**A better rig.** Sites of 2 to 5 crews hardly merge, and with 30 writes a second their air is unlike a real site's. So we cut one site out of `region --seconds 900 --seed 771`, with its movement, vans, outages and rests, and its reads of its own items.
Eight linked devices with no radio make all the other sites' writes, at 100 bytes each. Crews are thinned to 8 or 6 devices, and the catalog to the 38,000 or 60,000 items that are used or drawn.
The site of 24 crews showed the real run's storm in the same minute. Each alarm was held against the true catalogs.

**What news costs.** A notice takes about 30 bytes. So 30 and 90 a second take 1.4 and 4% of a van's link, and each telling by radio 0.4 and 1.1% of a channel. No traced alarm came from a link.
News queues at merges. Seven crews in eight have no van, and after 200 s apart they lack 6,000 versions. That is 140 frames, or 0.8 s of air for each hop, and took about 40 s.

**Causes.**

1. **Stale quotes.** No digest explains a catalog that is halfway through a backlog. Quotes of one reached everybody, and each raised an alarm of its own: in a busy flood a neighbour often has a few versions more, so its alarm is not taken as carried. The quoted devices were level at 380 s, and the last alarm came after 420.
2. **Quotes aged in store.** One that was 21 s old lay on a device for 23 s, and was 44 s old for all who heard it next.
3. **Slow backlogs.** Repeats went at one frame in 60 ms. A crew that was level went back to its copies, and drowned the next crew's questions. Those were then repeated once in 2 s, and each new try needed three frames to cross before any notice did. Filters that found nothing went on to the bottom of the catalog.

**Fix.** `news/acquit.go` ends a quote once a later state of its device is included, here or by a neighbour whose own state is. That is the usual proof applied twice, so Converged is no weaker. A quoted device sends its longest digest in a busy flood.
A young quote is passed on for 8 s after its last renewal, and longer over poor links. `news/backlog.go` has the rest.

| One run each, to 440 s | Time in doubt, % of all devices' | Of that, under an alarm | `catching-up` from 60 s to the end, % of reads |
| --- | --- | --- | --- |
| 24 crews, 5e93438e | 15.3 | 14.2 | not played to the end |
| 24 crews, fixed | 0.13 | 0 | 0.01, to 560 s |
| 70 crews, fixed | 0.29 | 0.01 | 0.09, to 470 s |
| 24 crews, near f2e0226e, to 560 s | 0.71 | 0.54 | **0.54** |

The checker found nothing in the fixed runs. The last had one alarm, at the peak: versions were truly stuck for 45 s on a link that carried a quarter of the frames.
The two runs before it also dropped unrenewed quotes that were old enough for doubt. That could lose an alarm's only quote, and was taken back. Acquittals and the quicker backlog were not measured apart on this rig.

| The command at the top, one run each | `catching-up`, % | Time in doubt, % |
| --- | --- | --- |
| Seed 7735, which is new | 0.02 | 0.75, most of it from one alarm |
| Seed 7735, near f2e0226e | **0.56** | 1.8, from two alarms |
| Seed 7734 with 90 writes a second, which was 3.82 | **2.49** | |

At 90 a second that was at most 0.2% of any site's reads in the minutes before and after. The rest came in the two minutes around the peak of 270, and was not traced.
**One false alarm came in both runs of seed 7735, and is the next to mend.** It was for a neighbour whose last state was 54 or 76 s old, and who had not been called. Nothing old was lacking.
[Its cause](#the-false-alarm) is known. The other alarm was over a link that carried a sixth of the frames, with versions 20 s late.

**The backlog's parts.** Four crews of 12 stand in a row, 120 to 150 m apart, on busy air. The first has 8,000 versions more, and 30 come each second. These are ten such rows, which were also used to choose. A row that did not finish counts as 78 s.

| | Mean time until all have all, s | Device-seconds under an alarm |
| --- | --- | --- |
| none of it | 42.6 | 3,799 |
| all (kept) | 32.6 | 874 |
| all but three filters on a retry | 37.8 | 2,992 |
| all but the needs of both ends | 35.8 | 1,988 |
| all but repeats in bursts | 37.4 | 2,066 |

Three hops that lose half of their frames need about 7 s of air, so this is still over four times the limit. The last 2% of the versions often take a third of the time.

**Left.** Above 8 writes a second, a version that is truly stuck for 40 s still stopped all owners at all sites.
A site cannot simply be spared for its own items: a courier may have taken the only news of one to the other site.
A tally could be a digest for each lot, solved like the whole. At a bit a change, one frame would reach 7,000 changes back, and so also explain a catalog in mid-backlog. It was not built.

**Tests.** `internal/news/acquit_test.go` and `backlog_test.go`.

## The false alarm

We replayed the alarm of 76 s, with that gap printed each second. A neighbour's state was heard once, at 3 s, over a link that carried a quarter of the frames.
It then walked nearer. Its other frames came, but no state, and no word of how it heard this device. A gap over a poor link does not count, so it was never called.
At 79 s the link turned good before it had turned steady. `weighLink` forgives the past of a link that has just become sound, but since bug 760 not that of a good one which nobody has called poor during the gap. So the gap counted as 76 s old.

| Option | Verdict |
| --- | --- |
| Forgive that past too | Not safe. A neighbour that was drowned all along looks the same, and was in the island |
| Forgive it up to a sighting that was not close | Not safe while the radio's range is underestimated, and there may be no sighting |
| Call a neighbour behind a poor link once its frames have brought no state for 20 s, and make nothing of its silence | Built. An answer ends or excuses the gap by the present rules, so no clock is eased |

The last is one more case in `wantsCall`, whose calls `dueHails` puts last and does not count. In a test of three devices, whose link loses every beacon and turns sound after 50 s, it took false alarms from 20 of 20 meetings to none. A holder that heard no call still caused doubt in all 20.
The slow stories passed with it on seeds 1 to 6. It was left out at first, since another change to the news had landed meanwhile, and there was no time to play both together, or to finish six long stories. It is now in, as [bug 1241](1241-false-alarm-behind-poor-link.md).

Nor is its gain on whole runs shown. By 7f152bfa seed 7735 drew no alarm at all, and refused 0.01% of reads with and without it. Miss was 11.7 with it and 12.4 without, and news took 7.8 and 7.7% of the airtime, in one run each.

## At full size again

[A second run of 3,201 processes](../region.md#the-second-answer-no-and-the-run-is-void), at dca03a78, refused 9.6% of the reads from 300 s on, against 40.9. It is void, since the lab ran late.

| Seconds | `catching-up`, % of reads on running devices | What went on |
| --- | --- | --- |
| 90 to 300 | 0.4 | |
| 300 to 400 | 0.7 | 384 devices rest from 300 s |
| 400 to 450 | **33.8** | The peak begins at 405 s |
| 450 to 540 | 0.9 | The third site is off, and the peak lasts to 495 s |
| 540 to 640 | 1.9 | The third site starts, and at 600 s those that rested |
| 640 to 750 | **19.6** | |
| 750 to 900 | 2.0 | |

Both spells reached all five sites, as did a short one at 70 s. No alarm was traced, since the records do not name an alarm's origin.
The first spell began before the lab's stall at 440 s, and too early for the peak's own versions to be 40 s late. The second began 40 s after devices came back with 300 s of news to fetch. That suggests their backlog, and is the case to play next.
Between the spells the target of 0.5% was missed too. Some refusals after the starts may be those of [bug 960](960-second-kind-of-refusal.md), which that build had.

## Tallies in a busy flood

Tallies were off above 8 writes a second, since every lot then differs. But a lot that a neighbour merely lags in is as it has once been here.

**Fix.** A tally is held against all remembered changes, and again when the next comes, by when what was in flight has arrived. Its checks have a byte more, so one look in a million clears some lot falsely. A reach of 255 changes a lot was tried first, and let a straggler raise a false alarm. It is now traded in a busy flood too, short of a jam.

The story then still failed on 2 seeds of 20, for two causes. Tallies rode in frames with notices, which are the ones that get lost, so they now go alone. And a gap that a sketch had closed left no date, so a neighbour's call dated the next one back to their meeting.

With more lots cleared, more rests on withdrawing that when the neighbour gets late news. Any new witness of over 20 s now does so, even one that is not lacking here. One of over 30 s brings a tally along. That did not change the failing seed, and was not measured apart.

| The command at the top, seed 7734 with 90 writes a second for 300 s, one run each | `catching-up`, % | Miss |
| --- | --- | --- |
| 0f21b032 | 3.86 | 36.5 |
| Tallies, and [earlier states](861-one-unexplained-state-stops-a-district.md#the-earlier-state) | 0.73 | 32.3 |
| With tallies that go alone, the rules for witnesses, and the fixes of links | 2.19 | 32.6 |
| And with dated sketches, at 582849dd | 2.91 | 34.4 |

On seed 7736, 0f21b032 refused 2.85% and missed 28.2. A build with all but the longer reach refused 3.31% and missed 29.5.
None broke a promise. Each change draws the run anew, and a run has few alarms, so **a gain on whole runs is not shown**. The last run's refusals came from 120 to 240 s, and were not traced.

**Left.** If news of over half of the lots is stuck, or no tally crosses either, all owners are in doubt at all sites. Nothing was played at 3,200 devices.

**Test.** `TestNewsThatIsStuckAtOneSiteSparesAnothersItemsAmidManyWrites` failed before, and passes on 60 seeds. Its case without tallies passes since [claims](../claims.md) and heads.

## What is left, traced

We printed each alarm's origin on seed 7734 at 90 writes a second, which refused 0.84% of reads in that run. Every spell began at a radio link that carried 23 to 59% of the frames, and none at a link over IP.
One had no tally, and one was of 5 lots. In the others the last tally left 18 to 31 lots open, and so all owners were doubted.

**Tried: 64 lots**, with three quotes a state to make room. On a later build that seed refused 3.62% with 32 lots and 2.93% with 64, in one run each. That is within what builds differ by, and doubles each tally, so it was not kept. Lots that follow sites were not built.

## At 1,601 devices, with claims

`region --crews 100 --seconds 180 --measure-from 60` refused 15.4% of reads as `catching-up` at the release, and 1.35% at 7df07213 on seed 6401. Nearly all of that came from one claim: see [2090](2090-subject-that-comes-back-ripens-its-claim.md) and [2091](2091-claims-on-tellers-breed.md).
With those fixes it is 0.10% on that seed. [far-reads.md](../far-reads.md) has new seeds. The two fixes were not measured apart, and a run has only a few ripe claims, so these figures are rough.

**Left.** Claims of all owners still ripen: one on seed 6401, and two on seed 6412, of which one stood for 24 s with 30 lots. Seed 6413 had about a dozen of 12 lots or more. Their causes were not traced. All doubt together refused 0.01, 0.14 and 0.13% of reads.
Another 0.07 to 0.10% were refused by devices in no doubt. On the earlier build those were the crews that had restarted, 15 to 30 s later.

## With home sites

Such a claim now [spares the other sites' own items](../doubt-by-site.md). At its own site it is as wide as before. On a rig of 481 devices those claims refused 0.5% of all reads, and the largest named 28 to 32 lots.
