# Sharing the air

Figures are miss in percent from single `lab sim` runs, on seeds 1 and 2. Unless a row says otherwise they are `harbor`
cut to 24 crews and 1,400 s, where two runs of nearly the same code differ by about 0.2. The code changed between
batches, so compare only within a row.

## The problem

A sender waits for everyone within 250 m but hears only those within 150 m, and the radio gives every waiting sender an
equal turn. Left alone, a map that one person might read takes as much air as a note that a whole crew needs.

## The design

Each piece carries a grade, the reads saved per kilobyte on a logarithmic scale. A device stays silent while it hears a
worthier sender. The pieces are erasure-coded, so every listener can use any of them, and asks only for how many it lacks.

## What we tried

| Question | Options | Kept |
| --- | --- | --- |
| How long to stay silent | full `harbor`, 1,200 s: 120 ms plus 30 ms an octave, 25.4; 300 plus 100, 26.4. Later, full `harbor`: 80 ms with 60 of jitter, 20.3; 60 with 20, 20.0. Later still: 40 ms, 18.1; 20 ms, 18.1 | 60 ms. Below that, writes saved in time fell towards 99% |
| Learning of senders that cannot be heard, from neighbours' reports | full `harbor`, 1,000 s: never yield to them, 29.0; yield if 2 octaves worthier, 29.0; 1 octave, 29.4; any, 30.1 | yield if 3.5 octaves worthier, and [later](#a-second-look-at-order) 2.5. Without it, 98.2% of writes were saved in time instead of 99.4% |
| Spare pieces beyond the expected loss | full `harbor`, 1,200 s: 1.5 deviations, 25.4; 0.5, 25.2. `waypoint`: none, 38.9; 2, 39.8 | none |
| Finishing an overheard transfer | never, 19.7; if at most 30% is missing, 19.0; up to 60%, with five times the memory, 19.4 | 30%; since riders, [only by its worth](#a-second-look-at-order) |
| Five times the memory for partial transfers | 19.0 against 19.0 | no |
| Asking for transfers under the price | only at the price, 19.3; an octave under, 18.8; two octaves and twice as many at once, 19.6 | an octave |

Doubling the channel's rate took full `harbor` from 23.0 to 18.9 at 1,400 s. So a tenth more air is worth about half a
point, which is what most single changes brought.

## Where the air went

Before riders, on `harbor` with 15 crews and `waypoint` with 12, counted in the nodes and the medium:

| | At a rally | At work | `waypoint` |
| --- | --- | --- | --- |
| Time for which a device senses a sender | 94% | 88% | 92% |
| Airtime that is pieces | 93% | 93% | 95% |
| Pieces sent to an asker that had some already; over a link under 70% | 46%; 16% | 18%; 6% | 30%; 16% |
| Listeners to a piece | 27 | 17 | 8 |
| Of them, had the item | 51% | 47% | 53% |
| Gathered the piece, but never finished | 11% | 3% | 9% |
| Finished | 37% | 49% | 37% |

Idle air, control and headers were each under a tenth, so we left them. The largest loss was listeners who had the item.

## Using the listeners who have it

Rows are `harbor` with 15 crews and 1,200 s, and `waypoint` with 12 crews and 700 s, on seed 1; noise is about 0.2. We first
let nodes read their neighbours' holdings, and in some rows their estimates of demand, straight from the simulator, to see
what could be worth building. That code was never a candidate and is not in the history.

| Design | What the sender knew | `harbor` | `waypoint` |
| --- | --- | --- | --- |
| As it was | | 16.6 | 31.1 |
| Push the item with the highest worth summed over listeners | holdings | 20.6 | 34.8 |
| | holdings and demand | 17.1 | 31.0 |
| The same at 0.3 of that worth | holdings and demand | 16.9 | 30.7 |
| Grade a pull by all its listeners | holdings and demand | 16.4 | 31.3 |
| The holder with most lacking listeners answers first | holdings | 16.7 | |
| One rider, valued by the sender's own demand | holdings | 15.5 | 27.9 |
| One rider, valued for strangers by popularity | holdings | 15.0 | 28.3 |
| One rider | holdings and demand | 14.5 | 27.2 |
| One rider | real inventories | 15.8 | 28.4 |
| Two riders (kept) | real inventories | 15.5 | 27.8 |
| Three riders | real inventories | 15.5 | 27.8 |

A push takes air from pulls, and sums only what the next hop gains. With the sender's own demand it also sends exactly
the items that the sender overrates. A rider has both faults too, but takes no air. With two, a `waypoint` device stored
29.7 pieces a second instead of 21.7.

Tried with riders, for no change beyond the noise: 100 or 500 bytes of inventory a beacon instead of 200; favouring riders that
somebody has pulled; withdrawing a pull that a rider has met; pieces for a link of 75% instead of 90%; riders three times as long as
the transfer; presuming that those near a sender now hold what it sent; estimating each stranger's demand from the folder
that it reads most; finishing overheard transfers only if 12% is missing.

Riders leave more transfers unfinished. An overheard one used to take room for its whole length; counting only the pieces that had come, and
allowing 128, took `harbor` from 15.2 to 14.9 and `waypoint` from 27.1 to 26.7. Three further changes together, one of them half as much memory again, gave
14.7 and 26.6, and were not kept: a device has little memory to spare.

With inventories, fewer retired copies were refreshed in `forks` (12 crews): 92.4% instead of 97.9%, probably because more
fetches compete for the air. Raising the worth of a refresh from 2 reads to 5 gave 97.3%, and miss 28.6 instead of 28.9. On `harbor` it gave 15.7 instead of 15.4.

Riders do nothing for `photos` (12 crews, 700 s: 28.3 with and without), where every item is large.

Three terms would have needed a header 10 bytes longer, and so shorter pieces everywhere. Summing their tags and lengths as well avoids that.

## A second look at order

A log of every piece in the full `harbor` showed where the 8 points above an ideal cache come from. Crews can get new items only
at a rally, where 40 of them share 7.9 channels. Each item that a crew needs costs 2.3 to 3 times its size: 1.7 to bring it across, on
links that deliver 78%, and 0.8 to spread it inside. So a crew gets about 1.5 MB of what it most needs at each rally. Meanwhile a fifth of
the rally's air went to transfers of low worth.

Rows are `harbor` with 15 crews, 1,300 s, scored from 700 s, on seeds 1 and 2, where it stood at 16.09 and 18.25. Noise is about 0.15.

| Change | Miss | Kept |
| --- | --- | --- |
| Yield to an unheard sender 1.5 octaves worthier instead of 3.5 | 15.71, 17.78 | in part: see below |
| Interrupt a sender at 1 octave instead of 2.5 | 16.04, 17.70 | yes |
| Prefer a member's copy at up to twice the cost | 15.91, 18.10 | yes |
| Those three | 15.97, 17.66 | |
| And yield to an unheard sender at half an octave; at any margin | 16.01, 17.78; 16.19, 18.02 | no |
| And finish an overheard version only by its worth | 15.75, 17.41 | yes |
| On top of those: no yielding within half an octave; within one | 15.68, 17.60; 15.72, 17.39 | no: writes saved in 5 s fell to 97 to 99% |
| Send as many pieces as the best link into the asker's group needs | 15.98, 17.65 against 15.97, 17.66 | no |
| Riders for a link of 80%; one more spare piece | 15.75, 17.36; 15.82, 17.38 | no |
| Gather requests for 2 s; for 0.5 s | 15.60, 17.34; 15.87, 17.13 | no |
| Beacons half as often | 15.82, 17.56 | no: more seeks make up for them |

The last three rows are on a build with fewer moves of backups. On it, over four seeds, the kept changes took the mean from 15.79 to 15.42.

**The small district misled us.** With 40 crews, on seed 1, yielding to unheard senders gained nothing: each has more of them, and more air goes unused.

| Margin, in octaves | `harbor`, 1,300 s | `waypoint`, 1,100 s |
| --- | --- | --- |
| Before all the changes above | 19.08 | 36.68 |
| 1.5 | 18.83 | 36.96 |
| 2.5 (kept) | 18.54 | 36.76 |
| 3.5 | 18.71 | 36.56 |

Then we measured the ceilings, by altering the lab for one run. Such code is never committed.

| If | Gain, in points |
| --- | --- |
| requests took no air and never collided | 0.45 |
| all control frames did | 1.05 |
| the channel were a fifth faster; twice as fast | 2.1; 5.5 |
| every device knew its true demand | none |

So halving all control traffic would gain half a point, and shorter headers a tenth. Pooling the pieces that different members overhear, to
finish them after the split, was not built: what a crew overhears from afar is other crews' blocks, and worth little to it.

A hush for any write that had waited 2.5 s cost 0.27 over four seeds, and saved no more writes in time.

## What failed

- **A small delta's spare pieces shared its frame.** For a poor link three were sent, packed together, so they were lost together. A test of
  [tossed deltas](finding-holders.md#news-that-outruns-its-body) showed it.
- **A hush ended too soon.** Between three senders that do not sense each other, a restarted device got its call out, the air was quiet for 1.5 s, and the next
  call took 10 s. A repair of 25 s then took up to 45 s in 150 seeds. Keeping the hush up for 4 s made that 39.
- **Riders made `notes` five times slower to simulate.** Each listener built a zstd encoder to find that a small item does not compress. A sum now says which terms are compressed.
- **A device between three senders that cannot sense each other never got the air.** Seeks had left gaps by accident, and inventories removed
  them: an owner took 30 s to notice that its backup was wiped. A hush for any neighbour whose frames were half a second late took
  `harbor` from 16.8 to 25.2, and to 18.0 if only custody's frames counted (906b54a). Now only a device that has just started calls
  one, and only if it hears no sender; without that condition a district's first minute missed 73 instead of 66.
- **Two holders deferred to each other for ever.** Each sent one piece, heard the other, and waited the same 600 ms. Eight
  readers of one map all missed on an idle channel. District runs hid it. The lower ID now goes on.
- **Writes never yielded, even to each other.** A dozen at once in one place pushed each other out of every receiver's
  memory for partial transfers, and nothing finished for minutes. The outside check found it. Writes now go shortest
  first, and what is only overheard never displaces what was asked for.

## Wrong guess

A model said that ordering the air perfectly across senders was worth 4 points, so we built the reports of distant senders
expecting about that. They gave nothing. Stricter order always cost more in idle air than it gained: in the run above,
yielding at any margin cut the air used by 11%. Eight tenths of the pieces sent at a rally were within three octaves of
each other, and a grade is only an estimate, so there was little to put in order.
