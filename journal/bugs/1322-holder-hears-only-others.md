# 1322. An old copy was served for good beside a holder that hears only others

**Fixed**, by [claims](#claims). **Found** by a model reading the journal (R2.6), and shown in the simulator.

**Cause.** A neighbour that cannot be asked cast doubt only on its own items. For the rest we relied on [its recital](50-deaf-holder.md), which only a device that hears nobody makes.

**First fix.** If it hears others, and has been ahead for 40 s, the device that hears it doubts all owners. That raised no alarm.

We did not have every holder recite. That costs air everywhere, and no rate would cover a full disk in a minute.

**Cost.** A device whose transmitter has failed, and that has missed some news, refuses what nobody vouches for until it is heard again. Its status names the cause.
`harbor --crews 12 --seconds 500 --measure-from 200 --seed 1` misses 28.95%, refuses 0.001% as `catching-up` and saves 99.5% in 5 s, with the fix and without.

**Test.** `TestAHolderThatHearsOnlyOthersLeavesNoOldCopyServed`. Its story served the old copy on 6 seeds of 6, and now does on none of 20.

**Second fix.** A model testing this from outside found that "ahead" went by the whole catalog. A crew that had written more than the holder's was never in doubt, and still served the old copy.
Now any gap of 40 s counts, for the lots that [the holder's tallies](1342-louder-radio-stops-reads.md) do not clear. `TestAHolderThatHearsOnlyOthersLeavesNoOldCopyWithABusierReader` failed before.

The checker then showed that doubt lapsing for a beacon now and then, when the holder's filter listed the reader by chance. Once begun, it now lasts until the news has come or the link has faded. That story now watches for five minutes.

**Third fix.** Only those who heard the holder doubted, so a mate out of its earshot served the old copy. That doubt now has an alarm of its own, which crosses hops and links (`news/one_way.go`).
It is raised once the link has been steady for 20 s. A device that hears the holder also keeps up an alarm that already stands, so its restart does not lift it.

| Not chosen | Why |
| --- | --- |
| The usual alarm | It widens to all owners once half of the lots differ, has no highest version, and dates new gaps back. That suits a spell of seconds, but this one lasts while the radio stays |
| Every device recites with each tally | It costs air everywhere, and covers only the newest versions, so the alarm would still be needed |
| An alarm 20 s after the link is known to work one way | Chance listings put that knowledge off to 42 s, on 1 seed of 20 |

**Cost.** While such a radio stays, the whole island refuses the lots that it has other news of, at linked sites too, but for what owners vouch for. No frame can prove such a radio live, so a replayed recording with unknown lots does the same while it plays.
Each device tells its state once more every 4 s meanwhile, with 18 to 50 bytes more. Frames are of format 12.

**Gaps in that fix**, which a model testing it from outside found on real processes. All are mended.

| What happened | Cause |
| --- | --- |
| After a restart of either end of a link, its base served the old text for up to 26 s | A far end's alarms are not heeded for 30 s after a comparison. This one now is |
| A van that was only behind stopped a linked base's reads, beside a restarted device | [Second looks](1342-louder-radio-stops-reads.md) went only by radio |
| Listings, the board and exports did not say that they were behind | That went only by gaps that count |
| A pause of the hearer lifted the doubt everywhere | Its alarm ran out meanwhile, and so ended with an all-clear |
| With hearers at two sites, one that lost its van served the old text for 1 to 2 s | It stood by its own alarm for 6 s, and the other's next renewal could come later. That is now 12 s, which has no test of its own |

**Heard by turns.** Each hearer had its own 40 s, so a radio that two devices heard for 25 s in turn raised no doubt, on 40 seeds of 40. Hearers now tell their neighbours how long they have lacked its news (`news/one_way_clock.go`).
Telling that only once the link was known to work one way left 14 of 40. `TestALouderRadioThatIsHeardByTurnsLeavesNoOldCopyServed` shows it.

**Tests.** `TestAMateOutOfALouderRadiosEarshotServesNoOldCopy` has lost its mark. `TestALouderRadiosDoubtCrossesTheIslandAndSparesOtherOwners` has six hops, a link, restarts and a pause. Both failed before, and pass on 60 seeds.

**By turns, further apart.** That word went only one hop. A tester had two devices two hops apart hear the radio in turns of 21 s, and all served the old text for as long as was watched.
All devices now pass it on, for 24 s after a hearer last said it, unless they have had that radio's news since. A new hearer notes it at once, though it counts only with a tally: on 1 seed of 60 its own younger word had come back first, and replaced it.
That costs 6 bytes in each beacon of the island meanwhile, and frames are of format 13.
`TestALouderRadioThatIsHeardByTurnsTwoHopsApartLeavesNoOldCopyServed` has lost its mark, and passes on 300 seeds.

**Left.** The story of two neighbours fails on 2 seeds of 300, and did on 2 of 150 before. On seed 43 the next hearer's link takes 12 s to become steady, so the 40 s begin anew. On seed 33 it gets no tally for 20 s, so the alarm lapses for a moment.
We tried taking older word, and keeping up a standing alarm without a tally. That mended seed 33, but 3 of 1,200 stories still failed, seed 43 among them, so it was not kept. `TestALouderRadioThatIsHeardBadlyAtATurnLeavesNoOldCopyServed` is marked.

## Holding the gap

Every fix above tried to carry one clock from hearer to hearer, and each lost it somewhere. Now nothing is carried. **Whoever has heard such a radio for 10 s, and finds neither itself nor a neighbour in its filter, keeps its gap for a minute after its last frame**, unless the news comes.
The gap casts doubt at 40 s as any does, whether or not the radio is still heard. So one hearer's doubt lasts 20 s into the next one's. `news/one_way_clock.go` and its field in the state are gone.

| Tried | Result |
| --- | --- |
| Doubt at 10 s, and hold the alarm for a minute | The proposal. By its own trial two stories gain a needless refusal, since a lot that is cleared later stays raised. Not built |
| Doubt at 10 s, and hold the gap | No story changed, but `TestNewsKeepsUpBesideBulkSenders` had 747 s of needless doubt on its slow radio, where a link is often unheard for 10 s and news takes 17 |
| The same, but only once the link counts as one-way | That takes about as long as a turn. The old version was served on most seeds |
| Hold the gap from 10 s, and doubt at 40 s | The stories passed, but four of the long tests of crowds had up to 11,772 s of needless doubt. Each came from a link of about 130 m, or one of which a single state had crossed |
| **The same, only for a radio whose states have come for 10 s, and which hears no good neighbour either** | The three stories of turns pass on 300 seeds of 300, and the marked one has lost its mark. No other test changed |

`TestDoubtSparesWhatIsNotInDoubt` fails on seed 60, where a current item is served though a refusal is expected. It does so at 8756eff2 too.

**Cost.** A radio that passes by, is heard one way for 10 s, and has news that never comes, costs its lots 30 s of refusals. With the second row, which doubts sooner,
`harbor --crews 12 --seconds 500 --measure-from 200 --seed 1` missed 29.58%, against 29.53% before, and had one spell of doubt either way.

**Not covered.** A radio that no single device hears steadily for 10 s. One that hears some neighbour but cannot be heard by it is doubted only after 40 s at one hearer, as before.

**In a jam** the rule of 10 s is off, as the clocks that it replaced were. With it, beacons and news took 33.5 s of the 40 in `TestAJamEndsWithItsLoad`, whose limit is 30. Without the whole fix they took 24.7 s, and with this exception 26.0, in one run each. So a radio that is heard by turns in a jam is not covered either.

## Claims

Holding the gap left three holes: turns of under 10 s, a jam, and a radio that hears a mate of its hearer. [Claims](../claims.md) replace it, and have none of those exceptions.
One state of a neighbour that stands close or is heard steadily, and says that it does not hear this device, begins a spell. At 20 s that is a claim on the neighbour, which the whole island keeps. **Whoever hears the neighbour next renews that claim, so the clock belongs to no hearer.**
The earlier clocks were lost when the next hearer's link was not yet steady, or had brought no tally. A renewal needs neither.

It casts doubt only if it is renewed at an age of 40 s, so a radio that passes by for 20 s no longer costs 30 s of refusals.

**Tests.** `TestALouderRadioThatNobodyHearsForLongLeavesNoOldCopyServed` has 16 hearers for 6 s each. It and all other stories of this bug passed on 20 seeds of 20. `TestARadioThatIsHeardByTurnsInAJamCastsDoubt` and `TestARadioThatOnlyPassesByCastsNoDoubt` failed before.
The third hole has no test of its own: the one that we wrote passed before too.

**What no rule here covers.** A radio that no hearer ever finds close or steady makes no claim, as any link that is too poor to join an island. Nor does one that nobody hears for 24 s in a row keep its claims.
