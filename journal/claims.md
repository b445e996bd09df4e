# Doubt by claims

[The plan](news-by-owner.md) was to replace alarms, quotes, acquittals, tallies and second looks by claims. This says what was built, and where it differs.
All figures are of one run each, in virtual time.

## The problem

An alarm named a 32nd of all owners at best, and all of them when over half were in doubt, when no tally crossed, when a link lagged, or when any notice came 40 s late. So news that was stuck at one place stopped reads at every site ([773](bugs/773-one-straggler-stops-all-sites.md), [1463](bugs/1463-overrun-link-stops-reads.md)).
Each clock also belonged to one device, so a radio that passed from hearer to hearer could escape them all ([1322](bugs/1322-holder-hears-only-others.md)).

## The options

| | Verdict |
| --- | --- |
| The model's claims: one for each state that differs, told after 5 s | Not built. At 30 writes a second no two states are equal. 32 returning devices with 30 neighbours each would make about 120 claims a second, by arithmetic |
| Exact owners in today's alarms | Not built. Six kinds of word would each need a second form, and nothing would be deleted. A late notice would still have to cast doubt on all, since an alarm does not follow its news |
| One watermark for each device | Not built. A time that only rises gains the delay of each radio's queue as it goes round. A claim takes its times once |
| **Claims on a device, made from today's gaps** | Built |

## The rules, against the model's

| | The model | `core/catalog/claims` |
| --- | --- | --- |
| A claim is about | a state | a *subject* device, over 8 s. Nobody makes one that another's covers, and one subject stands for all that it hears. A ripe one takes the place of those before it |
| It is told after | 5 s | 20 s. Below that, a gap's clock and its witnesses work as before |
| A hearer first lacks | what the teller lacks or has beyond it | what the teller lacks. The model's rule would put each merging crew in doubt of all owners, whenever any claim stood anywhere |
| It shrinks | by the subject's and the tellers' catalogs | the same. A word waits until its teller's state is included |
| A teller has got the news | the hearer's own claims cover that | the teller became the subject of a claim as old. Now a gap to it renews the same claim |
| It casts doubt | at 40 s, if one was seen within 30 s | once it is *renewed* at 40 s, so a neighbour that leaves with its news stops nobody |
| It ends | by lapsing | by lapsing after 24 s, or when calls show that the subject has left |
| Late news | makes a claim at each hop | makes one only where a witness has been lacking for 3 s |

**What stayed.** Tallies cross jams and one-way links, where heads cannot. Second looks go with them. Quotes are the only answer across a relay that is behind on both sides. Trails let a device that always lags use a word at all.
The earlier release reads no claims, so both of its alarms are still sent, drawn from the claims. They are read only in a state that has none.
So **`news` lost only 249 lines, and `claims` has 856**. The plan's 1,100 deleted lines were not reached.

## The count of claims

| Run | Open claims on a device: median; most | Ripe, at most |
| --- | --- | --- |
| A merge of 240 devices, with 60 neighbours each and 20 writes a second | 2; 4 | 0 |
| `region --crews 16 --items 6000 --write-rate 90 --budget 3MB --seconds 300 --measure-from 60 --seed 7734`, in its worst 10 s | 15; 67 | 12 |
| 256 devices in a jam, in the worst 10 s | 6; 43. On those that had restarted empty, 37; 75 | 13 |
| The small shift, on those who come back | 48; 68 | 25 |

The median is of the devices that have any. A claim takes 13 bytes, and 4 for each owner.

## What it gains

| | Before | After |
| --- | --- | --- |
| That `region`: reads refused as `catching-up`, % | 4.21 | **1.76** |
| The same: `only-older`; all that missed, % | 7.2; 35.0 | 10.2; 30.0 |
| `TestAJamEndsWithItsLoad`: beacons and news in 40 s. Its limit is 30 | 42.1 s | 34.5 s; 25.5 with the backlog's stream |
| `shift4` and `fresh4`, with the stream and the proof: refused at work and at the quiet site | 87%, 85%; none | none |

Other changes landed between the two builds of `region`, so its miss is not all this one's. **It is still over the target of 0.5%.**

We also played the small shift with one edit that only a returning device has. No promise was broken, and the quiet site refused nothing. From 60 to 90 s those at work refused that item and no other.
The claim named two owners and not one, and on some devices their two lots. Six reads of other items were refused later, around a claim of the kind below.

## What failed

| Tried | Result |
| --- | --- |
| No claim on late news where the gap's own clock is as old | An old copy was served in 3 of 20 lossy rows. The gap's claims are about earlier states, and others had answered them. Such news now gets a claim every 8 s |
| Every change of a ripe claim told at once, in up to 500 bytes | The jam's talk took 94 s of 40. Renewals now share states. In a jam claims have 64 bytes, and one subject stands for all that cast the same doubt |
| No claim on a silent neighbour until 50 s | Nobody could answer for one whose last state had a version that was skipped. It is now made at 20 s, and not renewed |
| A claim on late news counts as young for whoever has the witness | `TestLinkEndThatOwesOldNewsDoubtsWhatAnotherOwes` served an old copy. A link's witness is its oldest news, and need not be what the other side lacks |

## What is left

**Claims on late news made about 70% of the wide doubt in that `region`.** They are ripe at once, and of all owners until a tally comes. Their subject is mostly a straggler in mid-backlog, whose state nobody can include.
The first claim now stays standing while its news moves on, in place of a new one that the other side must answer again ([bug 2091](bugs/2091-claims-on-tellers-breed.md)).
A state could also name the owners of its late news.

A gap over a poor link whose tallies and heads do not cross still casts doubt on all owners, and so does a link that has yet to compare catalogs.
Among 64 devices in doubt, states were seen to take 90 KB a second, and to halve the backlog's stream.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Doubt

**A device doubts an owner's items once it has evidence that, for 40 s, its island has had news of that owner which it lacks.** It answers `catching-up` for them until it has that news, or the news has left.
The evidence is a gap, or another device's **claim** about one. The other 20 s of the promised minute are for that word to travel.

| Part | How |
| --- | --- |
| Which gaps count | Either end hears the other well, or they stand within three quarters of the radio's range. Without positions, or any good link, a fifth of the frames is enough. A gap is left to neighbours with better links while they get on with it. |
| The clock | It runs from the first state that differed, or from when either end first heard the other. Once it is 12 s old, it moves up to the last state that the catalog has since come to include. The mass of such a state says among which of the last 4,096 changes to look. A late notice says how long it has been in the island, and beacons name one such version, so the delays of many hops add up. Whoever lacks that one asks for it by name |
| Which owners | Owners fall into 32 **lots**. After 20 s both ends send a **tally**, with a short check of each lot. For the lots that differ they then trade **heads**, which are a sum for each owner. A lot or an owner that is as it has once been here hides no news |
| Claims | A gap of 20 s gets a claim for each 8 s: that neighbour, its *subject*, then had news of these owners. One subject stands for all that it hears. Whoever lacks some of it passes it on, with a **quote** of the subject's state. It names up to 48 owners, and else their lots |
| Answers | A claim only shrinks: to what the subject has beyond this catalog, and to what a teller lacks or has beyond it. So those who have the news stop it. If a teller gets the news and keeps it, the teller stands for the subject, and the same claim runs on |
| The end | Only a device with a gap to the subject renews a claim. It casts doubt once it is renewed at an age of 40 s, and lapses 24 s after the last renewal. It ends sooner if the subject has left, also if it was never renewed. Silence does not show that: the device **calls** it in each hush, and gives up after 7 unanswered calls, or 21 if it has been drowned, or stood close and was seldom heard. A call counts only while the hushes are kept |
| A link that works one way | If that neighbour hears nobody, it recites what it holds, and those who hear it doubt its own items. Otherwise it gets claims, which anybody who hears it renews. Every third beacon has a tally unasked, so they are only for some lots, and below its highest version |

A neighbour that is close from the start and yet hardly heard may have been there before its first frame. A device allows 32 s for that, but makes no claim on such a guess. A device that is called, or asked for a tally, also tells its state of 12 s before, so that fresh news is not taken to be so old.

Devices in doubt still serve reads with `older=ok`, versions that running clocks show to be under 55 s old, and what an owner has vouched for within that time. That includes the own items that they vouch for or have saved since their start, unless a write of one has been unconfirmed for longer.
No owner's word covers a version whose age is only a lower bound. A version in doubt is placed on another device only if it has no second holder. Any other transfer of one ends before its next piece.

An owner **vouches** for the new writes of its present disk; a copy of its folder counts as another disk. Its word is a sum of all its versions, and the number from which on they are such writes. It counts only on a device whose catalog has had that very sum, so it rests on no clock. It gives none while a write has been unconfirmed for over a second. After a start, the word covers only that run's writes until the owner has had the news of all its holders, or for 30 minutes. It covers no more on a device that knows of a disk that the owner has lost, or of a version that it has forgotten. Whoever has one names it in beacons while news is stuck, and a link that is behind sends it first. Nor does it cover more in doubt at a linked site.
