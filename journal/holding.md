# One loop, and a third holder

[Four holders](four-holders.md) has since replaced the third and the rules of burden.

## Problem

With two holders every lost disk starts a race, and [several schedules](needs.md) had failed to win it. Repair, relief, precaution, adoption and the third-holder duty each decided by themselves where a version should be.

## Design

One loop gathers who has each version, and `holding/aim` says what it needs. [Batteries, crews and vehicles](failing-together.md) are further facts for it. Handover's stocktake is still apart, and pleas for room and the search for ownerless copies remain as sources of facts.

| Option | Verdict |
| --- | --- |
| Three partners that all watch each other, in the log | not built: every rule of audits and releases would change |
| A third that nobody counts on | chosen. Knowledge of it can be wrong or forgotten, and it can give way for room |
| A listener appoints itself | not built: the owner would not know, and a handshake is four short frames |
| One message for a batch | not built. Handshakes that begin together share their frames |

## How it was measured

The black box's plans were played in the simulator: its movement, faults and requests, without the repeats. Each figure is the mean of each plan's slowest repair, timed as the black box does, on one draw.
One plan moves by up to 10 s between near-equal builds, so **a difference under 3 s shows nothing**.

| Plans 1, 2, 3, 19, 31 and 42, which are hard. Each row adds to the last kept one | Repair, s | Miss, % |
| --- | --- | --- |
| d3c70b5 | 66.0 | 67 |
| thirds, first form | 75.8 | 78 |
| waiting placements keep quiet; surveys ask less; only the heaviest disks go ahead | 68.8 | 75 |
| batches; no audit of a silent device; an errand whose placement has ended ranks last | 64.5 | 69 |
| (not kept: wary from the start, with no lost disk) | 61.0 | 81 |
| (the same, and a silent disk's burden down to 3 s) | 60.5 | 81 |

| Those and 4 to 8 and 28, after other changes to writing and the air | Repair, s | Sum of a plan's large repairs, s | Miss, % |
| --- | --- | --- | --- |
| the old holding | 53.8 | 144 | 64 |
| the loop | 53.8 | 141 | 67 |
| thirds for a silent disk queue beside repairs, and do not yield to copies | 53.8 | 140 | 68 |
| thirds for a live disk sit out when their frames wait | 52.8 | 134 | 67 |
| (not kept: both without a lost disk, the second above 20 s) | 50.7 | 137 | 71 |

On six of those plans, a window three times as large then gave 60.0 s against 62.5. With 400 KB, a batch of two maps had left holes of a second.

**So the black box's repairs are no faster.** On real processes its seeds 1, 2 and 3 took 63, 46 and 60 s, and the aim of 50 s is missed.
The lab starts 100 MB on two devices each. A third for all of it is 490 s of a channel, and a whole run carries 365 s. On seed 1, two losses 10 s apart leave 11.7 MB in one place, which is 56 s of the channel.
Custody's talk fell from about 20% of the air in our first form to 8%, but writes and strangers took most of that.

**Where thirds have had time, the race is mostly gone.** With ten quiet minutes before the load, plans 1, 3 and 19 took 47, 35 and 41 s. A build that made few thirds in that time took 61, 43 and 66 s.
With idle thirds that neither sat out nor paused for a far read it was 15, 31 and 41 s, but a read over a dozen hops then failed.

## Cost

| Miss on `harbor`, 6 crews, 900 s, % | Seed 11 | Seed 12 |
| --- | --- | --- |
| the old holding, on an earlier commit | 17.33 | 9.44 |
| the loop without thirds | 17.47 | 9.44 |
| with thirds, before idle ones sat out | 17.37 | 9.29 |

Custody's airtime about doubles, to 0.7% of all that is sent.

## What failed

- **Thirds ahead of copies for any disk above 22 s, with no loss nearby.** On `harbor` with 8 crews, reads starved in the first two minutes: 14 and 1 violations.
- **Thirds ahead of copies for any silent partner.** A crew that vanishes at once looks silent, so a split began a storm.
- **Idle thirds only on an empty channel.** Idle filling never leaves it empty, and ten minutes made next to none.
- **Choosing backups by burden.** Once thirds have made all burdens 0, one member got them all, and filled up.
- **A share for thirds outside the backups' 75%.** On small budgets it could not hold one of each version.
- **Thirds on slow cards** (bug 534). At 400 ms a sync, 42 of 150 writes ended in time, against 109. A card that is slow and in use now takes none: 110.
- **Giving way only inside holding** (bug 535). A card full of thirds refused the outbox's writes. Every eviction for a full card now reaches them.
- **A third before the owner's pin was synced** (bug 531). If it then gave way, only one device had the version pinned.

We had guessed that many failed pins were false entries of inventories. They were old surveys that named the partner itself as the neighbour with a copy.

## What remains

- A third that has lost its partner becomes an ordinary backup, and goes only on its owner's word.
- A heavy disk could send two partners' bodies XORed, and make two thirds with one transfer.
- [The overload plan](bugs/42-overload-plan.md) was not played again. It also starts with two holders, so we expect it to lose versions as before.
