# Making room in a jam

## The problem

Under the outside check's scaled plan (640 devices, 55 writes a second, a wiped disk every 2.5 s) outdated copies were served, and 70 s of calm did not
clear the news. We had put that down to collisions among many neighbours, and had each device back off from its own slow frames.

We played the plan in the simulator, and printed every 10 s the air by kind of message, the frames heard for each one sent, and how many versions each
device lacked. For every violation we printed that device's state over the minute before. A run takes 4 minutes on 8 cores, and each row below is one run.
Counts under 10 differ by chance.

Collisions cost 30 to 45% of the frames, which is bad but no collapse. The traces showed something else. **Every device that was late had 10 to 16 frames
in its radio, and stood in the middle of the district.** It senses senders on all sides that do not sense each other, so its channel is hardly ever free.
The senders at the edges waited 20 to 50 ms for a frame, and those in the middle up to seconds. Backing off from one's own wait punished the victims again, and never reached the cause.

## Options

| Each row adds to the one above, unless it says otherwise | All violations | Of *converged* | `converge_s` | At the end: in doubt; not level |
| --- | --- | --- | --- | --- |
| Backing off from one's own wait, among over 128 neighbours | 2,944 | not counted apart | 122 | 63; 16 |
| Instead, everywhere: a device may have frames waiting for 4 parts in its number of neighbours of the time | 950 | | 122 | 44; 20 |
| 2 parts, and pressed repairs do not send side by side | 721 | | 92 | 22; 16 |
| A catalog for an empty device does not wait for the news's share | 817 | | 96 | 20; 6 |
| No answer does; a claim keeps its age (below) | 912 | 68 | 116 | 54; 6 |
| (and a strained device does not repeat old news: dropped) | 1,407 | 490 | 134 | 80; 8 |
| Instead of the own wait, the worst wait within two hops; from 100 ms | 840 | 5 | 65 | 3; 0 |
| From 60 ms, and steeper | 889 | 0 | 49 | 7; 0 |
| Only a device that is behind, or in a crowd, reports its wait | 808 | 3 | 70 | 3; 1 |
| A crowd counts a fifth; the price is passed on too (kept) | 793 | 1 | 44 | 3; 0 |

The other violations are late repairs and what follows from them. Nothing here moved those, and [the plan asks more of the air than a practical protocol can get](outside-check.md#could-any-protocol-pass-the-scaled-plan).

### What it costs

`harbor`, seed 1, 1,350 s, scored from 700 s:

| Who reports a long wait | Miss | Saved in 5 s |
| --- | --- | --- |
| Nobody | 19.06 | 99.7 |
| Everybody, from 60 ms | 19.74 | 99.8 |
| Everybody, from 120 ms | 19.35 | 99.5 |
| Only those behind, or among over 128 neighbours | 19.05 | 99.9 |

At a rally some device always waits, and making room for it costs more reads than it saves. So a wait counts only where it holds up a promise.

## The guard had a hole

Two traced devices had been behind for a minute, with 57 open claims, and counted themselves behind for 3 to 20 s. A claim does not count while a nearer neighbour
stands for it, and that also reset its age. In a moving crowd the nearest neighbour keeps changing, so no claim grew old. The age now runs on.

That put a few devices of a calm crowd in doubt without cause: their claims had been met by more changes than the digest can account for, and the neighbour's next beacon, 17 s
later, was lost half the time. Such a claim now stops ageing 8 s after its state was heard.

## Fetching in a calm crowd

The check under `harbor`'s own load ends with all 640 devices in a square of 390 m. There each reads a note from 2 to 4 hops away, all at once, with four tries of 5 s.
63 never got theirs, a device that kept 750 notes got one a second, and a wiped owner did not get a map back from 60 m away.

| Cause | Change |
| --- | --- |
| Nobody had read for 100 s, but fetching ahead still claimed the reads that it expected, and outranked all three | Its claim falls with the group's pace of reading, to 1 in 256 |
| After a restart, kept items were only wished for, two at a time | They are pursued, as when their news comes |
| A kept item's worth was divided by the members that had it | It is not |
| Each relay paused 2 to 3 s between its requests | At most 0.4 s |
| Half of the air went to transfers 20 grades below the price in the middle, whose senders could not hear that | A device in a jam passes on its price |
| A read that was asked again claimed more, but did not seek again for 8 s, and relays did not pass on the higher bid | Both do |
| A read pulled for 20 s from a holder at the edge of range that never heard it, since only idle air counted against a holder | It seeks a better way, and gives that one up |

| Far reads that missed all four tries, of 640; `-district`, simulated | 100 s of load | 200 s | 10 minutes, seeds 21 and 22 |
| --- | --- | --- | --- |
| With the jam's back-off alone (110 s of load) | 68 | | |
| Fetching ahead falls with the pace of reading | 25 | | -; 2 |
| The price is passed on; softer back-off | 13 to 33 | 35 | 3 to 7; 4 |
| A higher bid seeks again | | 23 | 2; 2 |
| A deaf holder is given up | | | 0; 1 |

More pulls at once for kept items, and a larger allowance of talk, changed nothing. The reads are 1.4 MB over 2 to 4 hops, which with pieces rounded up, losses and requests
is 16 to 20 s of the air in the middle of the square. We took that for the cause of the last few misses, until we traced them: they were the deaf holders.
The counts before the last two rows include up to two notes that were never written.

### What that did to one dense crowd

The final figures showed that `crowd`, where all 640 hear one another, had gone from 68.2 to 86.8% of misses on seed 101. The long pause between requests and the old back-off had
been holding it together. On seed 1, 400 s:

| Among over 384 neighbours | Miss | Saved in 5 s |
| --- | --- | --- |
| Before any of this | 74.5 | 98.7 |
| The pause between requests grows again | 95.6 | 76.2 |
| And a wait counts in full (kept) | 75.7 | 99.0 |
| And counts three times | 77.6 | 92.7 |
| Three times, without the pause | 86.6 | 78.7 |

The limit of 384 is above the 330 neighbours that the check's square has at most, and was chosen for that. Nothing between the two densities was measured.

We later tried one rule for all densities: 2 ms of pause for each neighbour beyond 64, and a wait that counts more the more there are. `crowd` missed 87.7%, with 94.6% saved.
So the limit stays, but in one place, and the wait's weight now rises from it without a step: 75.9%, with 97.1% saved, in a run that also had the changes below.
A frame of requests takes about 1 ms, so 384 is also where one from each neighbour stops fitting in the pause. We noticed that after choosing it.

## Keeping 800 notes

On seed 21 the check still failed `not-kept`. We played its plan in the simulator, with the air by kind, each keeper's wants, and every pull and piece of the last notes.

**Why were so many missing when the calm began?** About 285 had no holder in the keepers' island for the last 150 s. The keepers had heard of them at a rally,
where a note three hops away was worth less than the price. Another 60 were written or edited elsewhere.

**What does the air allow?** The square is nearly one channel, since senders sense each other over 250 m. A note takes about 30 ms of it, with its hops and losses.
The two keepers' 730 notes are 22 s of the air, and news has the first 10 to 15 s of the calm. So half of the calm is about the bound.

| Cause | Change |
| --- | --- |
| A kept copy that was found damaged was never pursued again. The simulator's kills tear unsynced copies, and one keeper had 21 such | It is |
| 100 reads were less than fetching ahead claimed | 800 |
| The smallest notes set the price, and the keeper priced itself out of the others. When the price fell it pulled hundreds at once, and their holders jammed the air | A window of 3 s of air, with leeway below the price while notes arrive |
| Among 330 neighbours an unhurried answer waits up to 28 s, but a relay passes it back only within 5 s of the seek | In a crowd those seeks are hurried. Late answers from devices that only know a way are dropped |
| Most devices passed every seek on | In a crowd, two repeats are enough |
| Links of 150 to 165 m were rated 0.45 to 0.8 and carried next to nothing. A relay pulled over one for 17 s. These were the last few notes | A detour is sought, and the keeper gives up a way after five pulls |
| After the last notes had come, over a channel's worth of their pieces went on for 10 s. We suspect deltas tossed to everybody who had passed a seek on | No tossing in a crowd, after which that was gone |
| A sender's 48 jobs included finished ones for 2 s, so one neighbour gave at most 24 items a second | They make way. The keeper asks one neighbour for at most 32 |

| Seed 21, simulated, one run each | Lacking when the calm begins | All kept after | Far reads that missed, of 640 |
| --- | --- | --- | --- |
| Before | 357; 376 | 60 and 87 lack at 70 s | 12 |
| 2,000 reads, and damaged copies pursued | 314; 316 | 88 s; over 90 s | 1 |
| 800 reads, the window, and hurried seeks at any density while notes arrive | 295; 293 | 57 s | 0 |
| Hurried only in a crowd; detours | 321; 314 | 59 s | 0 |
| No tossing, and no late answers | 319; 313 | 49 s; about 51 s | 3 |
| Finished jobs make way; and insistent reads are watched as on idle air (that was dropped) | 338; 325 | 54 s | 2 |
| Seed 22, as kept | 158; 154 | 29 s | 0 |

Hurried seeks at any density took five channels' worth of air when the islands met, since each was passed on in a frame of its own. Those that come together now go on together.
No gain came from prompt answers by an item's owner and backup, from relays that repeat a pull whenever they are pulled, or from a link cost of 1 / quality³. A window of 1 s left half of the air unused.

The far reads that still miss are not explained. Those that we traced were in the middle of the square, and sent no pull for 7 to 11 s, or found a way only at their last try.

It costs nothing that we can measure: `harbor` missed 19.38% (seed 1, before the last two rows), and `small` 7.88% against 7.93%. A dense square of 400 gives one keeper its 400 notes in 25 s, where it took 50.

## One rest for plain devices

A plain device rested after its own slow frames, and again in a jam, by two timers. Both now add to one. `small`, 600 s scored from 300 s, miss and saved in 5 s:

| | `dcg`, seed 1 | `dcg`, seed 2 | `lru`, seed 1 |
| --- | --- | --- | --- |
| Two timers | 55.2; 87.3 | 54.0; 93.0 | 57.1; 88.7 |
| One (kept) | 55.4; 89.4 | 54.4; 93.8 | 55.9; 90.1 |
| Only the jam's, with every wait reported | 52.3; 34.5 | | |

## Wrong guesses

- That many neighbours make a jam. It is the geometry: 60 neighbours were enough, and 250 in one spot are less bad.
- That a shorter flood would help. Without repeats of old news in a jam, seven times as many copies were outdated.
- That the catalog for a wiped device was slow for losses. Its sender was limited to one frame in 0.6 s, by a share that others' questions had used up.
- That the kept notes that nobody pursued were released backups. A release leaves a copy; they were damaged.
