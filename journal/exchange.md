# The exchange

Figures are miss in percent from single `lab sim` runs on seed 1. Two runs of nearly the same code differ by about 0.25. The code changed
between batches, so compare only within a row. "Short harbor" is the whole district for 560 s, scored from 400 s, where e72f011 misses 28.7.

## The problem

Nine misses in ten were of items that no neighbour had, and a model with free knowledge said that one busy sender a crew, choosing for
all who hear, would miss 1.8 points less. Seeks, trails and pulls moved one item at a time, and a miss was told after 4.8 s.

## The design

Devices tell what they want, and holders choose. A want has three worths: to each member, once (to the group, or to those beyond), and to a
waiting read. Each holder plans for itself, from its own links and its neighbours' inventories, and the best plan in a group gets the voice.

We rejected a speaker who plans for the whole group: it does not know the other members' links to other groups, which decide most plans.

Pieces are now random sums with a 16-bit number, where they were 256 Reed-Solomon pieces. Several senders then add up without agreeing on
numbers, and a want need only say how many it lacks. One set in 255 needs one piece more.

## From 4.7 points worse to a little better

The first whole version missed 27.1 where e72f011 missed 22.4 (`small`, 600 s). Each step came from a log of every want and transfer.

| What the log showed | Change | Effect |
| --- | --- | --- |
| The old boosts for items that several groups miss, passed from hop to hop, reached 7,000 reads | dropped them | `small`, 240 s: 35.8 to 33.1 |
| 45% of the pieces between groups went to a group that had the item by then | the first to get it says so, and the addressee objects | 45% to 36%; later 12%, with shorter lives for wants |
| Plans chose links of 20 to 40%, whose estimates were the luckiest of many | gains count less under a quality of 0.8 | harbor, 760 s: 34.3 to 33.3; a power of 2.5 gained 0.85 more at 130 s |
| Two holders began one item, and each gave way to the other: one by grade, one by ID | one order for both | not measured alone |
| Neighbours kept a passed want alive between them for minutes | it lapses with the want that it stems from | not measured alone |
| Over a poor link, members resent what another had just sent | a run also meets the wants of the group that it is addressed to | with pooling, short harbor: 29.8 to 29.5 |
| Seven wants in eight named items that nobody near had | those with a known holder go first | short harbor: 29.9 to 29.2 |
| In `waypoint` devices stored 22% more and missed more: hot maps four hops away never came | each hop earns an equal part of the worth, and a first copy counts the misses heard around it | 12 crews, 500 s: 34.7 to 33.3 to 31.7; e72f011 has 32.0 |
| A run of three pieces, which finished one listener's copy, was taken to meet everybody's want | only a run of nearly the needed length does | `small`, 900 s: 16.4 to 15.7; e72f011 has 17.1 |
| An item wanted in vain at work stayed out of the wishes at the next rally; nearly finished transfers were broken off | both put right | short harbor: 28.3, against 28.4 and 28.5 without either |

## Each part's worth

| Part | Model | Product | Measured on |
| --- | --- | --- | --- |
| riders | 0.7 | 2.5 | `small`, 240 s, early code |
| waiting reads | 1.0 | 0.2 to 0.4 | short harbor |
| pooling | 0.4 | 0.2; 0.4 | short harbor; harbor from 900 to 1,080 s |
| sitting out | 0.3 | 0 to 0.5 | short harbor, two batches |
| passing wants on | 0.3 | 0.2 | short harbor |
| not yielding to other groups | 0.3 | 0.1 | harbor, 760 s |
| counting groups that did not ask | 0.3 | -0.3, so dropped | harbor, 760 s |
| the quiet window | 0 | -0.2 for halving it | short harbor |

## What lost

| Option | Result |
| --- | --- |
| Serve a stranger whose group has the item already | 33.3 against 32.8. It now counts a tenth, for the asker alone |
| Lists with 4%, 7%, 11%, 14% of the channel | 30.6, 29.5, 29.3; and 28.7 against 28.3 for 10% |
| Wants that last 8, 16, 40 s | 30.5, 29.9; 29.6 against 29.3 for 20 s |
| Pass a dear want on at once, in a frame of its own | 29.3 against 29.0; `waypoint` 35.2 against 31.7 |
| Misses in earshot count for 1,500 s, 400 s, not at all | short harbor 29.8, 28.7, 28.5; `waypoint` 31.0, 30.8, 33.3. We chose 250 s |
| Reading again counts 16 times, as it used to | 30.4 against 29.9. Dropped; it also let one client take the air |
| Pool what is up to 85% missing | 28.9 against 28.3 |
| Five-thirds of the room for unfinished items | 29.3 against 29.5. They stay in memory, and the store's scratch area was not needed |
| Export every new version at over the price, from both holders | cost 1.1. From the owner alone, and under the price for six minutes: 0.1 to 0.2 |
| More weight on district-wide popularity; another horizon for members' copies; 700 bytes of inventory a beacon | within the noise |

f65b672 has most of these as settings, in `internal/tune`.

## What the short runs hid

Nearly all of the above was judged on runs of under 1,100 s. The first whole runs, on seed 101, were worse than e72f011 once caches were warm:
`harbor` 19.7 against 19.4, `small` 8.5 against 7.9, `edits` 19.8 against 18.0, `jumps` 22.0 against 20.0, `forks` 44.2 against 40.7. The exchange
fills caches faster for ten minutes, and then holds a little less. We tried about 60 settings on seed 1, mostly with 8 crews.

| Option | Result |
| --- | --- |
| Never refuse a read early | `shift` 15.5 against 16.0, where e72f011 has 15.0; whole `harbor` no gain. A read now waits if its want meets the price, where it needed twice the price |
| No third holders, second groups or protected copies | `shift` 15.5 against 16.0 |
| An export's grade follows the price | It can raise the price that it follows. `edits` missed 18 to 19.5 with it, and 16.5 to 17.3 with a fixed worth; but two runs with no exports gave 16.4 and 18.2 |
| An export is worth 0.3, 1.5, 6 reads | `harbor` 20.2, 20.0, 20.2, with `one_group` 15.9, 11.6, 5.5. We chose 5 |
| A refresh is worth 1 read, not 5, and an unasked delta 0.3, not 1 | `harbor` 19.8 against 20.2, `edits` 15.8 against 16.8. Kept, though `refreshed` fell from 99 to 97 |
| Other horizons, waiting worths, slack, link powers, steward trust, scratch room, rider guesses | within the noise, or worse |

Whole runs also found a device that chose a job, broke it off before its first piece, and chose it again for ever.

| `harbor`, whole | Seed 101 | 102 | 103 |
| --- | --- | --- | --- |
| e72f011 | 19.4, from its own figures | 19.3 | 18.2 |
| ad729c4 | 20.1 | 19.4 | 18.7 |

So the exchange lost about half a point on `harbor`, where the model promised a gain of 1.8. It gained on `crowd` (59 against 72 to 84), `waypoint`, `flat` and `notes`, and tells a miss in 0.9 s.

## Far reads

A read over twelve hops failed on 2 seeds in 10. The log showed its want stopping for 15 s at one hop: one frame was lost, and every neighbour took it as told.
A patient read's want is now repeated at each hop, which gave 10 in 10, and 14 to 17 s for 19 to 23. Urgent wants had the same fault.
Idle filling also made every relay want the whole item, which hid the reader's base, so a small edit could travel as a whole body.

## What limits the miss

The model's gain is air, not choice. By 560 s its crews take in 27 MB on 12.6 channels, which is 2.1 MB a channel; ours took in about 2.05 a channel,
and e72f011 2.3. But the model keeps 8.7 channels busy at a rally where we kept about 7, as e72f011 did. Switching off every way in which a sender
holds back gave only a tenth more airtime, and more misses. The model's speaker always has a worthy item and hands over for free. Ours knows only the wants
that have reached it, its transfers average ten pieces, and each handover costs a frame or a gap.

At a rally a quarter of the pieces that are gathered never become an item, and four receptions in ten are of no use to the listener.

## Wrong guesses

- That a short run ranks designs as a whole one does. It rewards filling fast.
- That `small` would show the gain. Its air is full under either design, so it shows only efficiency.
- That wants alone would do, since a holder knows what it holds. Most wants name items that are nowhere near, and without inventories they crowd out the rest.
- That halving the worth at each hop, as in the model, would do. It suits crews, for whom little comes from afar, and starves a lone walker.
- That stale wants could be withdrawn in time. Most transfers are over before an objection gets the air.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The exchange

The policy ranks each item by the reads that it should save per byte. Each item has a *steward* in the group, who ranks it higher. If each steward's share fits in half a budget, the group keeps a *library*: one copy of everything but large bodies, fetched even into full caches. A further copy of a small item then counts for little, since a member can answer its reads cheaply.
An item that nobody reads ranks just above nothing, higher if it is new or near, so idle air fills free room.

1. **Inventories.** Beacons carry what their sender holds, in under a byte an item, and changes ride in the next frame. A member that holds much the same as the others names what is rare among them, so any such member's pages stand for the whole group. A device that holds everything says so in three bytes.
2. **Wants.** A device lists what it lacks, with the worth to each member, to the group and to a waiting read, and leaves out what a member has told within reach of a holder. A want with no known holder is passed on, and each hop earns a part of its worth. Wants lapse after 20 s. On busy air a list waits up to 4.5 s for a frame that leaves anyway. An outdated copy counts for one read beyond those expected, and for eight from its 10th second. Beside a holder, each further minute adds eight. A kept or outdated item that outbids the price is asked for again after 3 s. A kept one that nobody has is asked for about every minute, by radio and link.
   On idle air a version of the last 10 s is asked for with its notice. Once an item has been missed beside a holder for a minute, and once for every 2 KB, its reader **starves**, and its sender states a need. While backups take the air, an item of up to about 20 KB starves as soon as it is read again after a refusal, within a 32nd of the channel.
3. **Sending.** A holder sums the wants of all who would hear it, and picks the number of pieces that gains most per byte. A version goes packed or as deltas, in coded pieces of which nearly any full set will do, so several senders add up. Holders of the version before are taken to want an edit, so it follows its notice unasked.
4. **Riders.** The sender XORs up to two other items into each piece. A listener that holds all but one gets that one for no air.
5. **Pooling.** Listeners keep unfinished items, within a twentieth of the budget. The member that lacks least asks the others for the pieces that they heard.

Writes and backups are pulled from one device by name, and travel alone. A write of up to four pieces leaves with its offer. In a burst of one-frame writes, the owner begins several at once and their backup stores several at once, so they share frames and syncs.

**Routes.** A far read's want floods, and its item comes back along the way that takes least air. Only the addressed neighbour relays, and it passes each piece on as it comes.
Its **receipts** have lost pieces sent again, and end its sender's run. The first hop keeps to a third of the air. Others who have overheard the item help only those on the route, until eight times its airtime has passed. On busy air only a read that waits over 6 s gets a route.

**Guided reads.** With home sites, beacons say how far each device is from a link. A read of another site's item names its next hop on that way, if its worth shared among the hops beats the price. Beyond the link it goes towards the owner's last place. Each hop hands a short item on out of turn, with the base's answer.

**Crowds.** Among over 72 neighbours, a read of a note on a device that seldom misses is a **plea**, and goes before other copies. Sixteen pleas in 2 s begin a **rush**, which lasts 12 s.
Pleas then do not flood. The neighbour with the shortest way to a holder fetches the note and hands it on, and others help only while none is heard to. Fetching ahead and keeps pause while a helper has found a holder, in the first 25 s of each minute of a rush.

**An early no.** A read that waits 5 s or less is refused at once if nobody in reach has the item, or if its worth is under the **price**: the grade of what is waiting for the air. For an item that a member holds, half of the price will do.
Otherwise it is refused after 0.9 s unless a holder has turned up. Longer waits, and reads on a device that seldom misses, look further. So does a read on spare air beside a neighbour whose inventory has not come. The item stays wanted.
On busy air a read's want is told once, unless its device seldom misses and has allowance to spare. On spare air each answered read earns the next three tries beyond the allowance, 0.25 s apart.

**Duties** (`core/duty.go`) are reasons to hold what is not read. Each kind can keep a tenth of the budget from eviction.

| Duty | What happens |
| --- | --- |
| urgent | sent before all other copies, and not evicted for ten minutes |
| gone owner | up to three members keep a version whose owner has been revoked, has been unheard for 30 minutes of running, or was a member and dropped out |
| overheard repair | about five neighbours keep it for 15 s or more, so it is not sent again if its taker fails |
| small body | a new version that fits one piece is asked for with its notice. At over 8 writes a second, only if its owner has been heard of by radio |

**Crews** are named by people, and are not the radio's groups. Members hold what a forecast covers in portions. Readiness rests on a roll call, in which each says which of the selected versions it holds.
