# What a device doubts, and how news is paced

[Bug 421](bugs/421-islands-refuse-current-copies.md) tells how the present rule came of this one.

## One radio stopped an island

A device that has lacked a neighbour's news for 40 s stops serving, and its alarm stops all who have the same catalog. A radio that sends but cannot hear, and
knows one edit more, is such a neighbour for ever. Six devices in a row refused every read, of their own items too.

| Option | Verdict |
| --- | --- |
| Spare the owners whose news is known to be whole | kept, but not enough: items of absent owners stay refused, and among 640 devices word of each takes minutes to go round |
| Have a device that hears nobody recite its latest changes, or a sketch | the island's own writes soon take the difference beyond what either can show. Not built |
| Ignore a neighbour whose filter of good links leaves this device out | a jammed holder's does that too, and there the promise applies |
| Have beacons say whom their sender hears at all | chosen. It takes 4 bytes beside a filter, and only if there are poor links |

A Bloom filter never leaves out a member, so being absent for 15 s is proof. Such a link joins no island and raises no alarm. If that neighbour surely has more,
its own items alone are doubted. The price: a holder that hears nothing at all for a minute is taken for deaf, so the quiet window must see to it that a sound radio does hear.

The same radio could keep a starting device from ever getting level, by setting a target that nobody could be asked for. Only neighbours that have echoed its greeting now keep a target up.

**A wrong guess.** We first worked doubt out afresh at each read. In 4 seeds of 25 a device then served a copy that it had reported as withdrawn. It now changes once a second.

## Needless doubt

[Earlier](news.md#doubt-without-cause-in-a-calm-crowd) we asked why a poor link counted. The fault was elsewhere: a gap went on ageing with any stray frame, on the
belief that the digest would have shown it closed. It cannot, if the neighbour then lacked old news. A gap now ages only with fresh digests, unless that neighbour's mass is still the greater.
On the bench below, with 320 devices, 220 neighbours and a merge, the old rule caused doubt in 7 seeds of 12 and the new in none. No notice took over 32 s.

A second cause showed among 130 neighbours. No device lacked anything for over 25 s, yet one false alarm put nearly all 400 in doubt within five seconds.
In those that we traced, a gap to a neighbour that was itself in alarm had taken on the alarm's age. On busy air there is always such a gap, so ages added up from hop to hop. That rule is gone.

## Pacing

News had two token buckets and five thresholds on the number of neighbours. Delays are now multiples of one *round*, which grows with the time of a frame and the square root of
the neighbours. The pause after a comparison is the time that all neighbours would take to ask as much, in a tenth of the channel.

The bench is `TestNewsKeepsUpBesideBulkSenders`: news and links alone on the lab's radio, in a strip, with one device in 16 sending bulk outside a window of 60 ms in 500.
Each row is one run at 55 writes a second. *Late* is the share of notices that took over 15 s, and air is in channels, summed over the strip.

| | Among 60: late, % | air | Among 130: late, % | air |
| --- | --- | --- | --- | --- |
| Buckets; news only in the window, unless it has waited 1 s | not counted | 0.34 | not counted | 0.46 |
| Formulas | 0.75 | 0.33 | 0.74 | 0.33 |
| (and last time's relay does not go first) | 1.10 | 0.45 | 1.52 | 0.65 |
| (and a repeat for half as few neighbours) | 1.18 | 0.41 | 0.60 | 0.34 |
| (and no filter of the youngest versions) | 0.84 | 0.35 | 0.60 | 0.30 |
| Formulas; news at any time | 0.02 | 0.20 | 0.03 | 0.24 |
| And no filter of the youngest versions | 0.04 | 0.19 | 0.12 | 0.20 |
| And digests that reach back 10 s, not 20 (kept) | 0.03 | 0.19 | 0.21 | 0.20 |

We expected the window to be the best place for news. But there all repeats start at once and collide, before any can make another needless.
The shorter digests cut the bytes of that part of beacons by 40%. With 400 devices all in range, some still doubt for a few seconds while the slowest notice takes 30.

Solving for a digest took a fifth of the bench's time, and 139 KB on each device, at any pace of writes. It is now kept only as wide as the digests that are heard: 3 KB at 2 writes a second, and 36 KB more once a question has been overheard.

## A reader beside hidden senders

A crew writes flat out 148 m from a reader, and too far from the holder to be sensed there. The holder hears the reader well, and the reader hears about one frame
from the holder in ten seconds. With the quiet window alone, the reader still served the old version after a minute in 4 seeds of 30. The link looked too poor to ask over or to count,
so nobody called for room, and nobody doubted. In one seed the reader never heard the holder at all, whose window was out of step with the crew's.

A neighbour that has more and says that it hears this device well is now asked, and counts, however seldom it is heard. And a device sends a neighbour what that has lacked
for 12 s, unasked and at a random moment. That left 4 seeds in 100.
Sending every other beacon in the window of a neighbour that is out of step left 1. In the one that we traced, the reader heard no beacon of the holder's in the whole minute, so nothing could put it in doubt. [Calls](silence.md) came of that.

## Requests in a crowd

With the old backing off gone, 112 devices in one place at 55 writes a second broke *converged* 8 times (`lab sim crowd --crews 7 --seconds 150 --write-rate 55 --items 20000`).
Requests for writes made 220,000 frames, and their collisions left nothing for news. We first suspected the laggards' announcements of their backups: bounding those gave 17 violations.
Having a device whose frames wait gather its requests gave none, and took `converge_s` from 87 to about 30. The scheduler's share for requests does that job.

## Whole runs

d3c70b5 and f38ae6c were played alternately on seeds 7101 to 7103. The later build also has the new order and holding. No promise was broken.

| | Miss before | After | `catching-up` before | After |
| --- | --- | --- | --- | --- |
| `harbor` | 19.8, 20.7, 20.6 | 18.2, 17.9, 18.4 | 2.3, 3.7, 3.1 | 0.001, 0.056, 0.066 |
| `waypoint` | 45.1, 45.6, 40.2 | 29.0, 29.1, 29.1 | 22.1, 22.8, 15.2 | 0, 0, 0 |
