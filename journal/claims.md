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
