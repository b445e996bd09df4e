# Devices that fail together

## Problem

The promise covers one lost disk, but batteries die by the shift and crews are lost whole. Scripts that edit `small` showed the cost, and are now [built-in scenarios](../docs/scenarios.md#failures).
Each case became a further fact for [the one loop](holding.md). Figures are of the simulator, on one seed each unless more are named. Two nearly equal builds differ by about 0.3 in miss.

## Every holder knows the others

This closed bugs [532](bugs/532-third-gives-way-as-last-copy.md) and [537](bugs/537-lost-third-starts-no-repair.md), and all that follows rests on it.
Naming the holders in every verdict added a tenth to the talk of a device that restarts often, so they are asked for only every few minutes.

## A device that dies

One device of each of four crews dies at 120 s. Seed 21:

| A holder that fell silent alone gets its versions another | On one running device, after 1 minute | After 2 |
| --- | --- | --- |
| on idle air, as before | 61 of 146 | 7 after 8 minutes |
| ahead of copies | 39 of 126 | 16 |
| with all that repairs and writes leave (chosen) | 0 of 126 | 0 |

Our first test of "alone" also counted strangers who were walking away just then, so a death during a split went unnoticed.

## Batteries

| Option | Verdict |
| --- | --- |
| Run `handover` by itself | not built: it moves every copy too, and only to other groups, while a relief stands within the group |
| Make a lasting device the partner | not built: a third that knows its holders to be low gives way no more than a backup does |
| A low holder counts as none | chosen |

Told ten minutes ahead, 64 devices lost none of 1,993 versions. Each had a holder among the relief 600 s after it arrived.

**Unwarned, the aim of 15% is missed.** Of 1,992 versions 724 were lost before, and 601 with the rule above. Placing on the least burdened device of any group gave 644, and was not kept.
The shift has 106 MB, which is 520 s of a channel. The warned run shows the rate: it moved a fifth of that in each 100 s. Without a warning nobody knows who will go, the first sign comes after 35 s,
and about 60% of the new pins were on devices that died next. So the 300 s can carry about 55 MB, and those displace the relief's own fetching, which had saved two thirds already.
The built-in `relief` loses 43% on seed 31, for which we have no earlier figure.

### The first deaths are the warning

Beacons now tell how long a device has run. Once two have gone missing beside a relief, all that started with them or earlier count as low (`holding/shift.go`).

| `relief`, seed 51 | Lost, % | Miss, % |
| --- | --- | --- |
| as it was | 42.6 | 20.3 |
| a relief is a third of the group | 45.9 | 25.2 |
| a third of the devices on good links, since a relief forms groups of its own | 28.0 | 30.4 |
| and among senders too, the most risk per byte goes first (kept) | 24.5 | 30.3 |

Three of that run's 27 writes were late, against none. One death is not enough, and nor are a few restarted devices, or each accident would copy a crew's whole store.

**The aim of 15% needs a warning.** The run's placements carry 260 KB/s, in about 1.3 channels. We replayed its deaths and holdings against a scheduler with that rate, no overhead and no knowledge of who dies next, which takes the most risk per byte first.
It loses 14% at best if it begins as the relief arrives, 5 s before any death. From 60 s, when the first crew can know of two, it loses 20 to 22%.

### What the handover costs in reads

Miss rose to 30% because the empty relief cannot fetch what it reads while the handover has the air. So we let those transfers rank among copies, as if a lost version cost so many reads.
That is one more case in `Placings`, for thirds of an ending shift on a device that is not low.

| `relief`: lost, miss, in % | Seed 51 | Seed 71, which is new |
| --- | --- | --- |
| ahead of all copies (kept) | 24.3, 30.4 | 16.5, 24.2 |
| 2,560 reads | 25.7, 24.9 | 18.1, 21.7 |
| 640 | | 18.0, 21.4 |
| 160 | | 19.8, 20.7 |

Four points of miss for five minutes would cost about 30 saved versions for good, so the handover keeps the air. A warning avoids the choice: `batteries` on the new seed 73 lost none of 1,997 versions, and missed 23.8%.

## A holder in another crew

The old export was a copy that nobody confirmed, worth 5 reads. A third abroad replaces it.
*Home* is the share of versions, 3 to 10 minutes old, that no other crew has.

| 8 crews, 1,320 s, seed 21 | Home, % | Miss, % |
| --- | --- | --- |
| the export | 9.0 | 14.32 |
| a pin worth 5 reads, and older versions on idle air | 7.4 | 14.43 |
| 20 reads | 1.4 | 14.73 |
| 80 reads | 0.4 | 14.66 |

At 5 reads nearly all that stayed home had over 90 KB, and had met another crew for a minute or more. Idle air brought the versions from before the run no gain, so they now wait for two quiet minutes.

| Each row adds to the last kept one | 8 crews, 1,320 s, seed 22: home, miss | `harbor --crews 12 --seconds 900`, seed 23: home, miss |
| --- | --- | --- |
| the export | 12.1, 11.96 | 17.4, 18.34 |
| 40 reads | 0.1, 12.29 | 2.5, 19.02 |
| no transfer if a stranger was seen with it, nor before its inventory can have come, nor on a poor link | | 2.8, 18.83 |
| (not kept: 15 reads) | | 7.3, 18.68 |
| within an eighth of the channel | 0.5, 12.11 | 3.6, 18.75 |

The last row also has other changes of that half hour, and the right column counts all ages from 3 minutes. **In that run, whose caches are still filling, the cost is 0.4 against an aim of 0.3.** The full `harbor` was not played.
The bytes cross during meetings, which is the scarcest air, so the price follows the bytes and not their rank.

Measured again at be7e74a6, one run each, **the cost is 0.9**:

| `harbor --crews 12 --seconds 900 --seed 62` | Miss, % | In one group after 10 minutes, % |
| --- | --- | --- |
| no holder abroad | 17.08 | 20.9 |
| only where a stranger has a copy | 17.43 | 19.3 |
| transfers within a 32nd of the channel | 17.64 | 1.1 |
| within an eighth, as built | 17.98 | 0.0 |

The second row sends next to nothing, so it probably shows the noise. A 32nd (`fairPart`) looks better, but needs more seeds, and `crew-lost`.

What failed:

- **No limit on the air.** After the black box's tenfold writes the backlog outranked waiting reads, and five of its final reads failed.
- **Half of the budget**, as for other thirds. A crew of 6 beside one of 12 could no longer fetch its forecast.
- **Asking any stranger.** With full budgets, 1,620 tries made 33 pins. Beacons now tell the room.

## Lossy air

With half of all frames lost, 46% of writes were not saved in 5 s. An answer then takes four tries, but a peer was given up after three, and repeats slowed down as the write aged. Pieces were sent for a quarter's loss, so each write took several rounds.
Making both follow the loss on the closest links left 13% late.

A trace of those showed that size was not the cause, as we had guessed. A write takes five short messages in turn, a round needs two of them to cross, and on busy air rounds are 0.3 to 0.7 s apart.
So each message now goes in up to four frames at once (`exchange/echo.go`), and spare pieces allow for chance as well as for the mean loss.

| `jam`, seed 51, with its 204 writes in a third of the time | Late | Mean, ms |
| --- | --- | --- |
| faster and more repeats | 23 | 1,815 |
| with echoes and more spares | 1 | 889 |
| those alone (kept) | 0 | 879 |

On the new seed 52, 3 of 216 are late. Echoes stop in a jam of talk. They did an overloaded crowd no harm: `crowd --crews 6 --seconds 60 --write-rate 30 --items 3000 --seed 5` saved 44% in time, against 33%.

## Full budgets

Writes were refused at 75% while every budget had a quarter free. One may now fill 90% if no neighbour has other room. All of it would leave a crew no room to repair a dead member.
With budgets of 5 MB, 285 of the last 661 photos were saved, against 18. The price showed when a disk was then lost at 87%: two versions were on one device after 70 s, and the checker excused ten findings. Notes failed too at the very end, which they had not before.

The built-in `long-incident` also overloads the air. On seed 61, 421 of its 2,126 writes were refused as `channel-busy`, from the first minute on, and 10 found no room, from 991 s. We did not check whether a device in reach had room for those.

## Cases that other changes mended

| Case | Now |
| --- | --- |
| Urgent notes while 64 real processes queue three photos each | 79 of 79 were saved at once, and the slowest queued one in 1.5 s |
| A sender dies every 10 s | it adds 0.4 to miss, where that was 4.3. Most likely because copies now outlast a power cut |

## Late repairs

[Bug 160](bugs/160-black-box-plans-fail.md) stays open. The black box's seed 3 took 72 s with no limit on the air for versions abroad, and 60 s with one, each once on a busy machine.
The aim of 50 s is beyond the air in such plans: 50 s carry 10.2 MB, and on seed 1 two losses 10 s apart leave 11.7 MB in one place. Only earlier thirds could shrink that, and the first disk goes after 22 s, in which the channel carries 4.5 of the 100 MB.

## What remains

- Only the owner places abroad, though another member may stand nearer to the strangers. No link over IP carries a third.
- A transfer abroad travels alone. With riders, or to a crew that would read it, it would cost less.
- Handover's stocktake is still apart from the loop.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Batteries

A device hands over by itself for its last 15 minutes, or from 10% if no time is known. It then counts as no holder, so every version that it keeps is brought to two devices in reach that have charge, a displaced one too, and gets the room of a repair there. A third holder counts once it has read its bytes and confirmed its pin. The low device takes a new backup only if no other will.
The node reads Linux's power supply class. A battery that runs down on a weak charger counts as low too, and one that cannot be read is a risk in `cairn status`. Where that class has no battery, another program can tell it. A node that is stopped does the same for up to 5 s, or `--leave-within`.

Devices that were switched on together run down together. So once two have gone missing, all that have run about as long count as low, provided that a third of the devices at hand were switched on at least five minutes later. That begins late and saves only part, the smallest items first. Reads miss more meanwhile.

`cairn status` shows the battery, and under `only here` the most that would be lost with the device, counting no holder that it has not heard of since its start, and under `only in group` with its whole group, which need not be the crew that you named. This covers neither copies nor the outbox, and nothing confirms it, so a crew that goes off shift should still run `handover`.

### Going off shift

With another crew in reach, run `cairn handover` on each device. It exits 0 when that is safe to switch off. Unless `cairn status` shows exactly the crew as the group, name the devices that stay with `--to`.

- It covers the device's items, backups, copies and displaced versions, but no copy of an edit that an owner who stays has saved in its last seconds. The outbox must be empty, of refused writes too.
- It counts a device that has just shown that it keeps the bytes. One that is low or handing over does not count, nor for 30 minutes after it was called safe, unless it restarts. Without `--to`, neither does one that was of the group or the crew in the last 30 minutes.
- In those 30 minutes it takes a repair only if no other device will, and no holder is released for its sake.
- A body that the disk fails to read holds it up until another holder has supplied it. So does a copy that may be outdated, until the news has come. It says how many there are.
- Only a new backup evicts a copy that is still to go, and the handover then fails and names it.
- Copies are pinned there, with no second holder, up to half of that device's copy budget. If the rest finds no room, it exits 3 and names some: carry those by `export`.
- For a day, a device keeps what was handed over to it, unless its owner edits or deletes it.
