# 160. The black box's plans of 64 devices fail, and repairs take up to 70 s

**Open.** **Found** by the black box, on the work that became e7c6241.

**Showed** as `slow-repair` on seed 3, `owner-lacks-item` and `unreadable-at-end` on seeds 4 and 5, and once as [bug 224](224-large-writes-starve.md).

**Cause.** Two. Backups were moved off live partners ahead of a wiped owner's items, also beside other groups and through the calm. And on seed 3 two
overlapping losses put 13 MB in one place within 95 s, which is two thirds of the channel's 205 KB/s. In the latest repair's 64 s, repairs had 60% of the air,
writes 9%, custody's messages 8%, news and beacons 9%, and backoff and the hush 8%. No one of those is worth the 4 s that are missing.

**Fix, in part.** A backup leaves a live partner only when no other group is on a good link, and ranks below an owner's lost items.
[Third holders](../holding.md) have since replaced those moves, and help only once they have had time to be made.
**Late repairs are still open.** [The black box's page](../../blackbox/README.md#results) has the times on real processes.

**Tried.** The plans in the simulator. Each cell has the longest repair in seconds, over the draws.

| Backups are moved | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Draws of seed 4 in which owners lack items at the end |
| --- | --- | --- | --- | --- | --- |
| as before | 45 to 54 | 52 to 58 | 61 to 64 | 46 to 53 | 5 of 13 |
| never | 60 to 61 | 59 to 86 | 68 to 76 | 52 to 54 | 0 of 3 |
| only off a silent partner | 56 to 59 | 47 to 56 | 55 to 63 | 44 to 56 | 0 of 10 |
| the same, down to 22 s of burden, not 15 | 53 to 56 | 51 to 60 | 61 to 69 | 44 to 54 | 0 of 3 |
| down to 8 s | 56 to 63 | 55 to 65 | 66 to 70 | 47 to 53 | 2 of 2 |
| all of them | 61 to 62 | 61 to 65 | 70 to 71 | 57 | 2 of 2 |
| off a live one too, if no stranger is heard at all | 56 to 60 | 47 to 56 | 55 to 60 | 44 to 46 | 0 of 4 |
| if none is on a good link | 46 to 56 | 52 to 58 | 55 to 60 | 44 to 56 | 2 of 14 |
| and ranked with lost items | 48 to 58 | not run | 55 to 63 | 48 to 57 | 0 of 4, which include those two |

After the round's other fixes, that last form left an owner without 25 items on 1 draw of seed 1 in 7, since many movers shared the air equally with one owner.
Moving only off a silent partner then took 61 to 64 s on seed 1. Ranking lost items above the moves, which was kept, took 49 to 62 s, and left no item missing in 23 draws of seeds 1 to 4.

Four more changes were tried together, on one draw of eight hard plans: a repair sits out for a more pressing one that it only senses, so do precautions,
no spare pieces are sent, and an owner is preferred only on a good link. The mean of the longest repairs went from 64.5 to 66.9 s, so none was kept.

The channel is not the limit, though it is near. On seed 3 in the simulator, the latest repair's 60 s went so:

| Needed pieces | Spare, lost or abandoned pieces | Writes | Custody's talk | News, beacons, needs | Backoff and idle | Other bulk |
| --- | --- | --- | --- | --- | --- | --- |
| 30 s | 4 | 6 | 7 | 5 | 6 | 2 |

At 8a644b8, where seed 3 took 62 s, custody's talk was 2.1 s of inquiries, 1.9 of audits and their relays, 1.6 of handshakes and 0.6 of surveys. Large writes had 3.3 s and notes 2.4.
Reads took under half a second, so [bug 372](372-missed-reads-outrank-repairs.md) is not the cause here.

Holding inquiries, relays and reminders to their [shares of a jam](42-overload-plan.md) beside endangered repairs gave 55 to 60 s in four draws, against 59 to 62 in six.
That is still late, and inquiries have a minute of their own to keep, so it was not kept.

Taking the floor from large writes would gain about 3 s, but they already come close to starving.

**Cost.** With the other fixes, seed 1's longest repair is about 7 s longer in the simulator, and seed 3's about 7 s shorter. Seed 4's reads miss about 5 points less.

**Test.** `TestAnOwnersLostItemGoesAheadOfAMovedBackup` failed without the last change. The test of the two halves [has since gone with its rule](../changed-tests.md). `TestPromises` plays seeds 1 to 3, and is marked for `slow-repair`.

## Each late repair traced

We played plans 1, 2, 3, 19, 31 and 42 in the simulator, without their repeats, and listed every frame that each slow survivor could sense. Alone, a repair fills 85% of the channel, which is 190 KB/s.

| Plan | Why it was late |
| --- | --- |
| 2 | The lost disk of 7.9 MB was silent for 30 s, in which precautions for lighter disks shared the air equally. **Fixed:** the heaviest goes first, also from two hops |
| 1 | 6.8 MB, behind another loss of 3.8 MB, while crews out of earshot filled the air for 16 s |
| 3, 19 | 5 to 6 MB, whose time of silence and first seconds went to an earlier loss's repair |
| 42 | Two losses 4 s apart leave 9.5 MB in one place: 50 s with nothing else on the air |
| 31 | Three losses leave 18 MB within about 85 s: 96 s of the air, which a crew out of earshot shares |

| Mean of those plans' slowest repairs, s | One draw | Another, on a later build | Miss, % |
| --- | --- | --- | --- |
| as it was | 69.2 | 69.3 | 63 to 64 |
| precautions strictly by burden (kept) | 64.3 | 63.5 | 63 |
| with that, a repair sits out from afar for one that is 8 s later | 61.0 | 61.7 | 63 to 64 |
| in place of both, live disks above 20 s rank with precautions, and a heavy one's silence counts at once | 72.2 | | 66 |
| all three, from 18 s and before any disk is lost | 65.2 | | 83 |

Plan 2 gives most of the kept gain, and seeds 4 to 9 gained nothing even from the third row. That row gains about 20 s on plan 19 and loses 10 on plan 1, so it was not kept.
The last row shows why levelling fails: a crew has several disks of nearly equal burden, and 107 s of it took only 1.3 MB off the one that plan 1 loses.

On real processes seeds 1, 2 and 3 then took 60, 54 and 53 s, once each on a busy machine. **The aim of 50 s is missed, and the mark stays.**

## Each wasted piece traced

We listed every piece of every repair in the simulated plans, with its taker's distance and requests. Three kinds of waste were mended.

| Waste | Change | Gain by itself |
| --- | --- | --- |
| A taker died or was muted, and the body went again. Its neighbours had heard it all, but their caches were full | About five of them keep an overheard repair for 15 s or more | In a story, the body goes once on 40 seeds of 40. It had gone twice on all 21 that we looked at |
| A taker walked off while the transfer waited, and was served at 120 to 170 m | A pressing transfer prefers a firm link, and leaves a poor one | In a story, another takes over after about 5 s, not 10 |
| Spare pieces followed a loss that was measured among collisions | At most those for a loss of 4%, while another repair waits | With a limit of 2%, surplus pieces fell from 10 to 6%. But then few who overheard had the whole body |

| Mean of the slowest repairs in the simulator, three draws each | Without | With |
| --- | --- | --- |
| Plans 1, 2 and 3, s | 57.1 | 56.0 |
| Their bytes that were sent in vain, % of those needed | 15.4 | 11.8 |

**That gain in time is within the noise, and the aim of 50 s is missed.** On real processes and a busy machine, those plans then took 64, 59 and 64 s, and again 65, 46 and 74 s.
That is slower than the runs above. A run without these changes was spoilt by a stalled disk, so we do not know whether the machine or the code is the cause.

Also tried, on one draw unless it says more:

| Change | Result |
| --- | --- |
| Thirds for every disk above 20 s from the start, ahead of all copies | Plans 1 to 4 took 64, 50, 54 and 47 s, against 66, 42, 53 and 50. Miss rose from 62 to 81%, and reads starved |
| A repair sits out for a much later one, but only while its own frames wait | Plan 19 gained 12 s, and plans 1 and 3 lost 5 and 6 |
| A heavy disk's silence counts at once | It took 0.3 of 7.2 MB off plan 1, and a crew that goes behind a wall would start a storm |
| No summaries of notices for a starting device, which take up to 4% of the air | 58.6 s against 56.0, on nine runs |

We had guessed that fewer spare pieces were pure gain. They also complete the copies of those who overhear, which are the next third holders.

## The limit

One sender carries 218 KB/s. Plan 3 needs 12.7 MB in one place, and the first sign of that comes at 68 s. Its last repair counts from 122 s.

| Share of that channel for needed pieces | They take | Slowest repair |
| --- | --- | --- |
| all | 58 s | about 11 s, since the second half cannot begin before its disk goes |
| 60%, which the aim needs with a little to spare | 97 s | 43 s |
| 55%, as it was traced | 107 s | 53 s |

Of the rest, writes have about 15%, news, beacons and custody's talk 14%, backoff and the hush 9%, and wasted pieces 7%. So the air does not rule out 50 s on plans 1 to 3, but a safe margin would have to come from writes or news.
It does rule it out on plan 42, whose 9.5 MB would need 87% of the channel, and on plan 31.

Nor can a repair take its share from a sender that it senses but cannot reach. Carrier sense gives each the same turns, so a lone survivor then moves about 6.5 MB in its minute.
Only lighter disks help. To bring all 64 down to 4 MB, a greedy choice with full knowledge sends 13 to 23 MB. That is 60 to 105 s of one channel, and the first disk goes after 22 s.

**Test.** `TestAHeavyDiskIsRepairedInTimeBesideAWriterOutOfEarshot` failed on 20 seeds of 20, until [a steady writer gave way](#a-steady-writer-out-of-earshot).

## Paying the debt beforehand

**Fixed in part.** Under load the air is never idle, so a heavy disk got thirds only once some disk nearby had been lost. Now a disk whose repair would take over 20 s of air says so in its beacons,
and its versions get thirds ahead of copies until it would not. Large versions do not count, since they have time of their own.

| `harbor`, 8 crews, seed 11, all items starting on two holders | 0 | 2 | 4 | 6 | 8 | 10 minutes |
| --- | --- | --- | --- | --- | --- | --- |
| Disks of 128 with over 4.5 MB that only one other has, before | 35 | 29 | 11 | 10 | 10 | 5 |
| after | 35 | 28 | 6 | 3 | 0 | 0 |
| Miss in the next minute, before, % | 65.6 | 33.1 | 28.8 | 27.2 | 18.7 | 16.1 |
| after | 69.9 | 42.5 | 34.2 | 29.0 | 19.6 | 16.6 |

So reads pay for about eight minutes after such a start. [The round's price](../bug-round-price.md) has the whole runs.
`TestAHeavyDiskGetsThirdsBeforeItIsLost` left 10 or 11 maps on one device without this, on three seeds of three.

The first form starved 15 readers in the story of a crowd, whose debt takes far longer to pay than a reader waits. So it does not apply among over 64 neighbours, and it pauses for a read with a long wait.
Ranking the debt among the copies instead, at 4 or 16 reads for 100 KB, left six disks over the bound.

**It does not mend the black box's plans**, which lose a disk every 25 s from their 22nd second. Here are eight hard ones in the simulator (1, 2, 3, 8, 19, 42, 4671, 5202), one draw each:

| Thirds for a live disk, with no loss nearby | Mean of the slowest repairs, s | Over 60 s | Miss, % |
| --- | --- | --- | --- |
| on idle air, as at b5f928ba | 58 | 3 | 65 |
| ahead of copies above 20 s (kept) | 63 | 5 | 70 |
| the same above 14 s, the heaviest first | 61 | 6 | 71 |
| the same, and they never sit out for senders out of earshot | 62 | 5 | 72 |
| ahead of everything but repairs and writes, above 18 s | 65 | 4 | 76 |

One plan moves by up to 20 s between draws: b5f928ba's second draw had a mean of 61 s, and 6 over. So no row is shown to differ in time. All rows but the first also have the fix of [bug 922](922-wiped-owners-wait.md).
Even the last row took only a tenth off the disks that were then lost. Plan 1's heaviest crew owns 37 MB, so its average disk is over the bound, and it shares one channel with three others for its first minute.
In the late repairs that we listed piece by piece, repairs had most of the air that their senders sensed, and writes 10 to 20%.

**Still open:** a disk that is lost before its thirds are made.

## Refusing writes, and other precautions

**None of these was kept.** We played plans 1 to 9 in the simulator. Plans 5, 6 and 7 took 17, 29 and 43 s, so the table has the other six.
The times are counted from the lab's record, by its checker's rule. The second and third rows are from a slightly earlier build, whose mean without them was 56.5 s.

| Change | Runs | Mean of the slowest repairs, s | 60 s or more | New items of over 20 KB saved, % |
| --- | --- | --- | --- | --- |
| none | 18 | 55.1 | 8 | 73 |
| precautions only for a silent disk of over 20 s, not 10 | 6 | 59.7 | 3 | |
| no new large write beside an endangered repair | 6 | 56.3 | 2 | 65 |
| precautions from 3 s | 6 | 60.0 | 3 | |
| precautions leave seven periods in ten to senders that they only sense | 6 | 56.0 | 1 | |
| that, and no new large write beside an endangered repair | 6 | 54.7 | 1 | |
| no write of over 11 KB while a disk of the crew is overdrawn | 18 | 51.9 | 1 | 44 |

Only the last row clearly helps, and it still left a repair of 65 s. On two plans of six it saved 24 and 36% of the new items of over 20 KB, where the black box demands 40% of each size.
It would also refuse a crew's photos for minutes after an upgrade, and a lone pair's beyond 4 MB for good. So it would trade this bug for [bug 224](224-large-writes-starve.md).

**Not built: two thirds in one transfer, by XOR.** Each taker must already have the other's body, so it cannot help a repair, whose survivor has the only copy. It could at most double the pace of early thirds, which took only a tenth off the disks that were then lost.

## A steady writer out of earshot

**Fixed.** A writer cannot tell whether the sender that it senses has a repair, and it took that for good news. Now a device's writes may take a fifth of the channel, and save that up for 10 s, which is about 550 KB at a stretch.
Beyond that they keep four periods in ten, for as long as their frames wait for senders out of earshot (`air/share.go`). Notes are exempt.

**Cost.** A long upload beside busy strangers goes at about 40% of its former pace, so more of a steady writer's photos are refused or unconfirmed there. Alone it is not slowed. This does nothing for the black box's plans, whose writes come from many devices.

**Test.** `TestAHeavyDiskIsRepairedInTimeBesideAWriterOutOfEarshot` is no longer marked.

## Many small savings together

**None of these was kept.** We logged every frame as it went on the air in plans 1, 2, 3, 8 and 19, and summed those that the slowest survivor sensed in its time. Over 20 runs:

| Needed pieces of repairs | Surplus ones | Talk | Writes | Copies, thirds, precautions | Backoff and idle | Sent at once by senders hidden from each other |
| --- | --- | --- | --- | --- | --- | --- |
| 55% | 5 | 22 | 9 | 10 | 10 | -11 |

Notices are 3.5 points of the talk. No other of its some twenty kinds is over 1.5.

| Change, beside endangered repairs | Runs | Mean of the slowest repairs, s | 60 s or more |
| --- | --- | --- | --- |
| none | 20 | 60.8 | 11 |
| A: a repair sits out for a later one that it only senses | 10 | 58.6 | 4 |
| B: news that is behind gets no period of its own | 10 | 59.0 | 5 |
| C: needs are passed on a quarter as often; with it, 2% of spare pieces | 10 | 61.7 | 6 |
| precautions ignore needs from over two hops | 10 | 60.5 | 5 |
| repairs in earshot never go at once | 10 | 60.5 | 5 |
| A, C's needs, and a jam's shares for relays, reminders and wants | 10 | 58.8 | 4 |
| those, B, a quarter of the inventories' pages, and beacons every 8 s | 20 | 56.6 | 7 |
| only what is safe: A with time to spare, B until news has waited 16 s, C's needs, the pages | 20 | 59.5 | 12 |

So all together gain 4 s, and a third of the runs stay late. That row also takes away the period on which drowned news depends, and slows the audits that find old disks. The safe form gains nothing that we can measure.

We also looked for waste. Of the repairs' pieces in four plans, at most 4% were of a version that had been on the air whole before the loss, so keeping more of what is overheard cannot help.

## Giving way after any loss nearby

**None of these was kept.** We split the air that six slow survivors sensed into steps of 5 s. In three plans, precautions and copies from 150 to 250 m away took a fifth of it or more, for 15 s or longer. In the other three, it was other repairs.
So we let such senders suppose a repair for ten minutes after any lost disk that they know of. The plans are 1, 2, 3, 4, 8, 9, 19, 42, 4671 and 5202, in the simulator.

| Change | Runs | Mean of the slowest repairs, s | 60 s or more |
| --- | --- | --- | --- |
| none | 20 | 61.6 | 13 |
| while their frames wait, copies keep one period in ten and precautions two; a survivor repeats its last offers sooner | 20 | 60.1 | 11 |
| those, large writes keep four, and shorter waits count | 10 | 60.8 | 6 |

That is within the noise. We think that a survivor which gets almost no air makes nobody's frames wait, so those who starve it have no sign of it.

## Wiped owners

In `TestThreeWipedOwnersGetTheirItemsBackAndCanReadMeanwhile`, about 36 repairs and 84 own items fill the channel for 65 s on average, and the story allows 70. It failed on seed 5 after the fixes of bugs 1476 and 1485 to 1489.
They are not the cause. Without them it fails on seed 40 of 120, at d71846ea, and 48 draws take 65.35 s against 65.33 s with them.
Thirds take about 6% of that air. Pausing those of sound versions beside an owner's pulls gained only 0.4 s, and is not in. The story is now marked for up to three items, which must come within 5 s more.

**With [four holders](../four-holders.md),** items that were written through the product start no race in these faults: see `TestHeavyDisksThatAreLostOnBusyAirStartNoRace`. The plans still begin with two holders, and keep their mark. Most precautions after a loss have gone, which makes their slowest repairs 4 to 9 s later.

## Not the silence of bug 3081

Repairs share the step that [answers could hold back for ever](3081-answers-silence-a-device.md). We counted the turns that only that fix gives, in plans 1, 2 and 3 in the simulator, and found none. On real processes seed 2's longest repair took 69 s before the fix, and 69 s after it.
**So that was not the cause here, and the mark stays.** We did not count this at 640 devices.

Three further plays of seed 2, on a machine with a load of about 90, took 87, 69 and 87 s. So we played that plan six times each in the simulator, at 6ee898b6 and at f60c3446. The last repair after device 33's loss ended at 135 to 178 s, and at 135 to 180 s. That shows no change.
The tail is a few of device 39's largest items. From 140 s on, most repairs that we counted around it were those of device 42, which had just been off for 23 s with a heavier debt. Grades stop rising 22 s after a deadline, so the two may be tied. That was not traced further.

## Requests that outlast their placements

**No gain, so not kept.** A placement that ends for lack of air leaves its request standing for 8 s, at the lowest grade. In [a crowd](161-harbor-load-plan.md#what-the-air-went-to) that took much of the air, so we stopped such transfers everywhere. We also priced the quicker repeats of bug 3275.
The plans are 1, 2, 3, 8 and 19 in the simulator, two draws each. Times are by the lab's rule, from when a survivor could know.

| Build | Mean of the slowest repairs, s | Mean of all, s | Repairs over 60 s, of about 2,980 |
| --- | --- | --- | --- |
| Before the fix of bug 3275 | 69.0 | 18.4 | 151 |
| With it (kept) | 68.4 | 17.9 | 118 |
| And ended placements send nothing | 69.2 | 18.1 | 117 |

In every run the last repair is of a body of 174 to 200 KB, since the smallest go first. Plans 3 and 19 have most of the late ones.
