# Small writes share their handshakes

## The problem

A folder of 1 KB files took 3.5 times its airtime. In the simulator, 600 such writes in a crew of 16 took 770 frames of data and 1,970 short ones, and a third of the time nothing was sent.
Sixteen writes at once could not hide three round trips, and with more at once the short frames collided.

## What was built

Each row is the mean of four seeds of that simulation, in times the airtime. Seeds differ by about 0.15.

| Change | With | Without |
| --- | --- | --- |
| The command has 48 one-frame writes under way, and the owner counts four as one | 2.39 | 3.5 |
| A keeper stores those that come within 100 ms together: one sync, and one frame of receipts and notices | 2.11 | 2.27 |
| A member that has missed one does not ask while further writes follow | 2.11 | 2.26 |
| An offer is not repeated just after its body has left | 2.11 | 2.15 |
| A write of up to four pieces leaves with its offer | 1.99 | 2.12 |
| The same, for a client with 16 at once; for one at a time | 2.70; 26 | 3.46; 37 |

Real processes took 2.5 to 2.7, since their requests come one by one and each got a frame. So the owner begins a burst's writes every 40 ms, which gave 2.2 and 2.45 beside those.
On the final build, 1,000 files took 2.1, 2.3, 2.5 and 2.6 times their airtime on a busy machine, against 3.4 and 3.65 before.

| Sending with the offer | Miss with; without | Saved in 5 s with; without |
| --- | --- | --- |
| `notes --crews 8 --write-rate 50 --seconds 240`, seed 1 | 53.5; 52.1 | 95.7; 95.7 |
| seed 2 | 56.3; 59.4 | 95.4; 93.0 |
| `edits --crews 6 --seconds 600 --seed 3` | 23.3; 23.6 | 99.8; 99.8 |

## What failed

- A keeper first waited whenever another write was coming. A client with 16 at once then took 3.9. It now waits only while ten more are.
- Beginning writes every 100 ms gained nothing in the simulator, whose ticks gather them anyway. Only real processes showed the need.
- Leaving out "collecting" when the body came with the offer saved a frame, but no air that could be measured.
- Up to 14 members may answer one want, since inventories do not yet show that all overheard the write. Making copies wait longer than backups changed nothing.

## How near the limits

**The folder's target is 1.5.** A frame with the commit takes 6.2 ms, or 1.33. The beacons' windows and 2% loss make that 1.47, with no handshake at all.
A write's messages have about 190 bytes and its third's 170, which make 1.8 if they share frames perfectly. Less would take one commit and one handshake for many items.

**`notes` at 50 writes a second has a target of 35%**, and missed 54.1% on seed 1 before these changes. Of its 12,134 writes, 279 are whole bodies of over 200 KB, with 88% of the bytes.
With those cut to edits of 1,000 bytes, it still missed 40.5%: the run is cold, and 17 points were reads of which the island had no copy.

One trade was tried on that seed: copies that save over 0.4 reads a kilobyte went ahead of long writes in one period of four. Miss fell to 49.1%, and writes saved in 5 s from 94.1 to 92.5%.
That build had the first four changes above, which by themselves gave 52.1% and 95.7%. It also let those copies pass repairs, which a promise rests on, so it was not kept.
