# The crew: people say who is going

## The problem

On real nodes, with base holding 60 maps and two handhelds beside it, `next --wait` and `ready` passed at once, and the pair left without most of them. Readiness counted the radio's group, and at staging that takes in base and every crew. For the same reason one crew's `next --stop` ended another's forecast. No measure of links can tell who is about to drive off, so people must say it.

## Who is in it

The options were judged on paper, and the last was built.

| Option | Against |
| --- | --- |
| A crew name set on each device | It is said sixteen times, and a device that was missed is silently outside. |
| `ready --with NAMES` each time | Plans and the page would not know. |
| An item with a reserved name | It needs a second device to be saved, and reaches the whole incident for ever. |
| **A list, said on one member and told to the others** | It needs a rule for two lists that name one device. |

- The device that is asked must be in the list. Adding it unasked would count base again whenever somebody types the command there.
- The latest list that names a device wins. A counter alone cannot order two crews that have never met, and wall clocks may be wrong, so descent decides, then ages. Within a second the counter does: by ages alone, two members who name their crew at once could each take the other's list.
- Plans are heard only within a crew, and get new IDs when it is named anew, so a stop in one half of a split crew cannot reach the other.
- The limit of 16 keeps was also applied to those heard from members. Two that each gave 12 while apart never agreed again. Dropping the surplus by a common rule would end keeps that had been confirmed, so the limit now holds only for giving. Reports carry a digest instead of a list: about 10 bytes every 5 s or more, on frames that leave anyway.

## What a member holds

| Option | Against |
| --- | --- |
| Inventories, as before | A silent holder counts until its link is down, 15 s or more. Beacons are 3 to 8 s apart, so no shorter limit is steady. Over 32 changes between beacons wait for the pages, and only 96 neighbours' are kept. |
| A heartbeat each second | Beacons at that pace take 11% of harbor's air, and it would run when nobody asks. |
| Members list the keys that they hold | Three or four bytes an item. |
| **A roll call, answered with a bit an item** | The two catalogs must agree on each part of 256 items. A part that differs counts for nothing, which errs towards "not ready". |

With 16 members on saturated air, none of 240 roll calls over 12 seeds missed a member. A word counts for 3 s.

## Holding what `next` asked for

A forecast only raised the items' expected reads. The story has two crews of six beside a base of sixteen. Each block is 80 maps, three times a device's room, and the caches are full of notes that are being read. Now each member holds a portion as firmly as a keep. It is dealt by rendezvous hashing within the room that each has told.

A portion's claim on the air also costs reads. Miss is the mean of seeds 1 to 3 of `lab sim harbor --crews 4 --budget 15MB --seconds 1200`, with `--notice 5m`. Without forecasts it was 14.3% on the build of the middle rows, and 14.0% on that of the last, so differences under about 0.4 are noise.

| | The story | Miss |
| --- | --- | --- |
| Expected reads only | after 4 minutes each crew lacks 71 to 74 maps (4 seeds) | not run; in the last release, forecasts gained 0.8 on seeds 1 and 2 |
| Portions, worth 800 reads like a keep | ready in 86 to 94 s (19 seeds) | 14.3% |
| worth 30 | 121 to 124 s (3 seeds) | 13.3% |
| worth 3 | 140 to 165 s (3 seeds) | 13.4% |
| **30, and 800 while a member asks** | 89 to 109 s when asking (20 seeds); 119 to 135 s when not (8 seeds) | 13.4% |

The maps take 80 s of the channel. The wrong guess was that a portion could simply be a keep: that gave away all that forecasts gain on the move.

An absent member's portion gets only the room that the others have left. Dealing everything again among those present would evict what they already carry, whenever somebody walks round a corner.

## Selections that match nothing

Refusing them all would end "keep this prefix, now and later", which outside programs rely on. So the API still takes a keep of a bare prefix, and answers `ready: false`. Any other empty plan needs `empty=ok`. The command exits 3 for the bare prefix too, except on a device that knows no item at all, where loading starts with just that.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Before a crew leaves

Tell any one of the devices that go, here or on the page's Ready tab.

- **The crew** lasts across restarts. Without one, only this device counts, and plans stay on it.
- **Changes.** Name the crew again: those named leave their former crews, and the rest stay together. Plans go with a crew that grows, shrinks or splits, but not with one who joins a larger crew.
- **Plans.** Any member can `--stop` one, for this crew only. `next` holds what the crew has room for, and goes ahead of other copies while somebody waits or asks `ready`. `keep` is refused if the items cannot fit on this device. Kept items give way to backups and to a lowered budget, and `cairn status` then says so.
- **`ready`** counts a member's copies only if it has answered, directly, in the last 3 s. `--near` leaves out items that have no place, and says how many.
- **The whole incident.** `ready` also says how much of everything those members have between them. That goes by their beacons, so it can lag by a minute. To be sure, give `ready` no selection.
- **Nothing matches** is exit code 3. `--empty-ok` is for items still to come.
