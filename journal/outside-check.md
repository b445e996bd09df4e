# The outside check

## Problem

The lab's checker was built beside the node, and trusts the node's reports of what it holds. A mistake that both share
would pass. So a model that never saw the code wrote a second client and checker from the documents: [blackbox](../blackbox/README.md).

## Design

It has only HTTP, the scenario that it wrote, and the documented file names. Who holds what comes from polling
`/v1/copies` every 3 s, and islands come from the movement. Each of its 42 rules has a doctored record that breaks it.

The first run had scattered faults and broke nothing. The findings came once the faults were aimed: a wipe of an owner
85 s after a wipe of its backup, nine neighbours killed at once, and a calm that gathers everybody in one crowd.

## Runs

All had 160 s of load and a 10 MB budget, on a shared 32-core machine. Its load average was about 190 at the start of the first run,
and 16 to 63 at the others' starts and ends. No timing rule was ever broken. `slow-repair` came late, and was applied to three earlier
records by replay.

| Build | Devices | Seed | `slow-repair` | Under two holders at the end | Also |
| --- | --- | --- | --- | --- | --- |
| de354a3, scattered faults | 64 | 1 | 0 | 0 | |
| f6d9305 | 64 | 2 | | 46 | |
| f6d9305 | 64 | 3 | | | jammed; stopped in the audit, with no record |
| 7879bfa | 64 | 4 | | | audit unfinished after 2 minutes; stopped, with no record |
| 64c1c2a | 64 | 3 | 126 | 49 | some of them lost |
| 65477e4 | 64 | 2 | | 4 | an owner lacked one item |
| 8714e12 | 64 | 3 | 124 | 0 | |
| 8714e12 | 64 | 5 | 0 | 0 | |
| 8714e12 | 128 | 6 | 67 | 14 | 14 unreadable |
| 5cd8444 | 64 | 1 | 15 | 0 | |
| 5cd8444 | 64 | 3 | 54 | 0 | |
| 5b46ab0 | 128 | 6 | 26 | 9 | all 9 lost |

No run broke a rule of *saved*, *whole*, *never backwards*, *converged*, the budget or the API. Harbor's full size has not been run.

## Findings

**A crowd jammed for good.** 64 devices stood together, and nothing had been written for 240 s. In about 5.5 s they sent
4,011 frames and completed no backup. The median link quality was 0.22. A dozen owners with unconfirmed writes
never yielded to each other. Fixed: writes yield, and repeat less often as they drag on. The same seed has not jammed since.

**New backups came too slowly, and versions were lost.** Repairs ran at about 60 KB/s on a quiet 250 KB/s channel, and
hardly at all under reads. A 12 KB item was still on one disk when that disk was wiped, 68 s after its backup's device
had come back empty in the same island. Repairs now come before all fetching, smallest first, and reach about 150 KB/s. **This was still
open at 5b46ab0**: nine bodies of 126 to 171 KB were lost in the same way, 66 s after the return. In those runs 10 to 13 MB had one
holder at the peak, which is 40 to 50 s of a whole channel. The rule has no allowance for that.

**A late repeat overwrote a newer edit.** An owner was rolled back, saved an edit, and 18 s after its start took a repeat
of a key from before the rollback for a new write. Now a write hurries the fetch of the version that it replaces, and a
displaced backup tells the owner its keys. Until that happens the owner cannot know, so the check excuses it and the
promises say so. It is still seen: a second version, an overwritten edit, or "not saved" for a write that had been saved.

**"Unconfirmed" gave the reason `catching-up`** on a level device whose write was merely under way. It is now `in-progress`,
and the API's page lists the reasons.

**`cairn lab up --help` promised records and a report** that it does not write. The help now says so.

## Mistakes of the check

- It excused an unreadable version as a double loss, although a device still listed it. The excuse now needs the version to be gone.
- It saw a late backup only if a second disk happened to be lost, so seed 3 passed with 124 late backups. That led to `slow-repair`.
- Its audit retried without limit on a jammed channel. Its reads now stop waiting after 60 s. In a run that has
  already failed, this can add a false `unreadable-at-end`, as it did once.

## The slow repairs, continued

Each change was followed by new runs of the unchanged check. The counts are `slow-repair` cases, on 64 devices.

| Change | Seed 1 | Seed 3 | Seed 1's latest repair, s |
| --- | --- | --- | --- |
| Fetching stays silent between repairs; a device's repairs may use 90% of the rate | 33 | 57 | 72 |
| A repair that is nearly done is finished first; more memory for what was asked for | 19 | 68 | 72 |
| The oldest loss goes first | 14 | 71 | 65 |
| Eight frames in the radio's queue during a repair (ac6e005, kept) | 15, and failed again in a second run | 87 | 65 |
| Eight backups at once and quicker retries (dropped) | 14 | | 65 |

**It was still open.** On ac6e005, 128 devices with seed 6 again lost nine versions for good. In a simulated crowd, repairs move about
140 KB/s beside 40 KB/s of writes, of the 218 that the channel carries. Seed 1 must move about 8 MB for one device, and its rate halves for
the 10 s in which everybody gathers; that dip was not explained. Seed 3 wipes five disks in 115 s, which is probably more than the channel can carry at all.

[repairs.md](repairs.md) tells where the air really went, and what was done about it.

## A stricter check

A review of the check found three holes. A second model, also without sight of the code, held each against the promises. All three were real.

| Hole | Now | What it had hidden |
| --- | --- | --- |
| Any listed copy counted as the second holder | Only the owner and `backup: true` count | Seed 4: a version was on nothing but evictable copies for 100 s |
| A repair was due, and a double loss unexcused, only after 60 unbroken seconds beside the lost partner | The time runs from their first 5 s in one island, while the survivor has any device in reach | Seed 1: a rollback two hops away was never noticed. Seed 2: 33 late repairs |
| Displaced bodies were left out of the budget | They count | nothing |

The 5 s are a judgement: the promise says "since it could know", and a shorter brush need carry no frame.

Five rules are new: `backup-dropped`, `unpinned-at-end`, `offers-superseded`, `item-forgotten` and `repeat-forgotten`. The last ends an excuse that
the promises limit to the time until an owner meets its backup, and that the check had granted for ever. Its 10 s are a judgement too.
The workload, the timing, the faults and the default seed are unchanged.

All runs had 160 s of load and a 10 MB budget. The first seven were judged again by replay. *Longest* is the most time to repair that a version
spent on one holder; the limit is 60 s. *Load* is the machine's load average at the start and the end, on 32 cores.

| Build | Devices | Seed | Load | `slow-repair` | Longest, s | Other rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| e674e95 | 64 | 1 | 37, 23 | 1 | 77 | `repeat-forgotten` 1 |
| e674e95 | 64 | 3 | 37, 23 | 5 | 64 | |
| e674e95 | 128 | 6 | 23, 19 | 2 | 70 | `repeat-forgotten` 2, `unreadable-at-end` 2, `owner-lacks-item` 1 |
| a99ee90 | 64 | 2 | 18, 59 | 33 | 89 | `repeat-forgotten` 1 |
| a99ee90 | 64 | 5 | 18, 59 | 0 | 17 | |
| 2e77648 | 64 | 1 | 56, 30 | 0 | 46 | |
| 2e77648 | 64 | 4 | 56, 30 | 1 | 65 | |
| 0df87ce | 64 | 2 | 30, 35 | 1 | 65 | |
| 0df87ce | 64 | 3 | 30, 35 | 4 | 69 | |
| fd4b082 | 128 | 6 | 34, 27 | 0 | 50 | `repeat-forgotten` 2, `backup-dropped` 1 |
| 90464f5 | 64 | 1 | 27, 27 | 0 | 43 | |
| 90464f5 | 64 | 3 | 27, 27 | 1 | 61 | |

No run lost an item's latest version, or broke a timing rule. What they found, as seen from outside:

- **A rolled-back backup two hops away was not noticed** until the two became neighbours.
- **Small repairs waited behind other devices' large ones.** Bodies of 24 to 34 KB came last, after maps of 200 KB.
- **A wiped owner did not get a 200-byte note from its neighbour** in the 3 s before a write, so it took a repeat for a new write.
  Once, a displaced backup had not told its keys after 13 s, and two repeats overwrote a newer edit.
- **In a calm crowd of 128, reads of 4 KB notes got `channel-busy` for 20 s,** and an owner still lacked one item 126 s after its return.
- **A repair left only copies** (seed 4). It may have been pinned on a device in the 35 ms before that one was wiped; polls cannot tell. Unexplained.
- **A live backup was released** within 6 s of a crew-mate's wipe, and the version had one holder for 12 to 18 s. That mate had probably just confirmed it.

The node changed between these builds in answer to the first four. At 90464f5, seed 3 still repaired one map of 199 KB late.

## At full size

| Build | Devices | Seed | Load | `slow-repair` | Longest, s | Other rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| f7e7250 | 64 | 1 | 35 at the end | 0 | 49 | |
| f7e7250 | 128 | 6 | 35 at the end | 3 | 63 | |
| 9aa30d4, `-crews 40 -load 6m -budget 50000000` | 640 | 7 | up to 134 | 1,757 | 280 | 14 more, among them `still-serving` 980 and `unreadable-at-end` 3,188 |

**The first run at 640 devices failed broadly.** The machine was overloaded, but that is not the cause: the same plan in `lab sim` broke promises
178 times, 118 of *converged* and 60 of *survives*. The check scales its load with the devices, so the district had about 55 writes a second
(24 times `harbor`'s), 986 restarts and 116 wipes in six minutes. Every device hears of every write, and a wiped one needs the whole catalog.
News took 44% of the air, and two thirds of it once the crews had gathered. Repairs got what was left: 65 of the 116 wipes took over 60 s.

The guard that should stop a device from serving when it is behind has two weaknesses. We traced them in a milder case, `dcg --plain`
on `harbor` with seed 101, where one notice took 88 s to reach a crew:

- It believes only neighbours whose links carry 80% of frames. In that jam the best links to other crews carried 65 to 80%, so it hardly ever fired.
- It compares a sum of versions. While writes go on, later news lifts that sum past the neighbour's earlier one, though an item is still missing.

Neither is fixed. What we would try: judge a link against the device's best one; count a device as behind until a comparison has ended;
and, while news is short of air, send first the notices of items that a neighbour's inventory shows it to hold.

## A third reading of the promises

A third model, again without sight of the code, listed what the documents promise and added nine rules: `served-unsaved`, `held-unserved`, `slow-refusal`,
`unconfirmed-dropped`, `good-write-refused`, `wrong-created`, `listed-size`, `listed-type-or-place` and `still-catching-up`. `malformed` now also
checks the reasons of a 504. The workload, the timing, the faults and the seeds are unchanged.

**Catalogs list a new version with an older version's type and place.** It happened after a write had changed them. At 9febef5, seed 1, 48 of 64 devices still listed
the old type of some items at the audit; seed 2 failed too. Reads gave the right ones. Fixed in aa0c99f, where no run breaks that rule.

### The runs at aa0c99f

One run each, the largest beside the others, at a load average of 12 to 136 on 32 cores.

| Devices | Seed | `slow-repair` | Longest, s | Other rules broken | Excused |
| --- | --- | --- | --- | --- | --- |
| 64 | 1 | 0 | 46 | | `no-second-holder` 1, `order` 1 |
| 64 | 3 | 0 | 58 | | |
| 128 | 6 | 0 | 44 | `slow-refusal` 1 | `no-second-holder` 4, `refused-appeared` 2, `order` 1, `saved-twice` 1, `displaced-lost` 1 |
| 640, `-load 6m -budget 50000000` | 7 | 1,444 | 240, and unfinished | 17 more | 141 versions gone in double losses, among others |

**The full size still fails.** Its load ends at 406 s, the devices have gathered by 411 s, and the audit begins at 481 s.

| Finding | Evidence | Rules |
| --- | --- | --- |
| News falls behind under load, and the calm does not clear it | `catching-up` answered 1 to 3% of reads until 320 s, and 31% by 400 s. 284 devices gave it in the audit. Every catalog was behind on 35 items or more, and one wiped device's differed on 16,282 | `still-catching-up`, `catalog-behind`, `unreadable-at-end`, `not-erased`, `not-kept` |
| Doubt does not stop every outdated answer | 32 reads and 191 listed copies on 160 devices, the first at 383 s. Device 154 listed one 153 s after its successor's save | `still-serving` 223 |
| Repairs are late, and the crowd does not finish them | They follow 54 lost disks, and 999 were open at the audit. Seven maps of 134 to 185 KB were lost for good, one of them 78 s after its backup had come back empty. 37 versions were left on evictable copies alone | `slow-repair`, `one-holder-at-end`, `unpinned-at-end`, `owner-lacks-item` |
| Signed writes wait through the whole calm | 179 were still pending on their owners | `unconfirmed-dropped` |
| Writes overrun their `wait` in the crowd | 30 of the 142 sent from 404.3 s on took 7 to 41 s, or had no answer in 75 s. Those devices answered polls within 33 ms and no read was late, so it was not the machine | `overdue` 30, `no-answer` 5 |
| Forks are not settled | An owner with a slow clock had not put its later save on top 90 s after its return. Two backups had not reported a displaced body | `latest-not-on-top`, `displaced-lost` |
| A repeat became a second version | 21 s after a wiped owner's return beside its backup | `repeat-forgotten` 1 |
| A lone owner refuses later than promised | After 20 to 28 s of silence, 25 of 41 writes still took over a second; after 28 s, none of 9. The promise says 18 s. Seen at 128 devices too | `slow-refusal` 10 |

The run first showed 20 broken rules. Two were mistakes of the check, and the records were judged again without them:

- `phantom-version`, 32 cases of two writes. Each was saved without an answer, its owner was wiped, and a repeat got another number. The rule now accepts
  the first number, only if the audit read that write's bytes under it as a displaced body.
- `served-unsaved`, 6 cases. The versions were saved during the audit, after the last polls, which therefore could not show a backup.

Some other counts are too high, and those rules were left as they are. Owners in doubt did not serve versions that their folders had as pinned: 23 of 24 `queued-lost`, 19 of 198
`unconfirmed-dropped`, four of the five items under `latest-not-on-top`, and about 52,000 of 169,000 `catalog-behind`, where the catalog was ahead of the check.
The third `displaced-lost` concerns bytes that a repeat had put back on top.

### The runs at b0f57a0

One run each, one after another, with the check unchanged, at a load average of 8 to 88 on 32 cores. Seed 11 is new.

| Devices | Seed | `slow-repair` | Longest, s | Other rules broken | Excused |
| --- | --- | --- | --- | --- | --- |
| 64 | 1 | 0 | 46 | | `no-second-holder` 1, `order` 1 |
| 64 | 3 | 0 | 58 | | |
| 64 | 11 | 0 | 29 | `repeat-forgotten` 2 | `no-second-holder` 1 |
| 128 | 6 | 0 | 41 | | `no-second-holder` 4, `latest-not-on-top` 1, `order` 1, `saved-twice` 1 |
| 640, `-load 6m -budget 50000000` | 7 | 1,505 | 240, and unfinished | 15 more | 154 versions gone in double losses, among others |

- **No write overran its `wait`.** `overdue` and `no-answer` held in all five runs.
- **`slow-refusal` is rarer, but not gone:** 1 of 167 cases at 640 devices, and none of 39 in the others. Device 367 took 3.6 s over a write sent 26 s into a mute.
- **Seed 11 fails `repeat-forgotten` in both of its cases.** Writes of 9 KB and 139 KB, repeated after 26 s and 35 s, each became a second version,
  though another device still listed the first. The run kept no record, and the cause is not traced.
- **The full size fails as before on late repairs and slow news.** Nine versions of 120 to 185 KB, of devices 160 and 347, were lost without excuse:
  no folder had them or a later saved version. One of those items had a later write pending. Another 37 versions were left on evictable copies alone.

The other rules broken at 640 devices: `catalog-behind` 183,562, `still-catching-up` 69,014 (295 devices), `unreadable-at-end` 5,532, `owner-lacks-item` 1,547,
`unpinned-at-end` 1,156, `one-holder-at-end` 1,145, `still-serving` 311, `unconfirmed-dropped` 178, `not-erased` 81, `queued-lost` 24, `latest-not-on-top` 11,
`displaced-lost` 4, `not-kept` 2, `repeat-forgotten` 2 and `slow-refusal` 1. The counts are as printed, so they include the false cases that owners in doubt cause.

### The small runs at 8b100fc

One run each, side by side, with the check unchanged, at a load average of 7 to 15. Seeds 1, 3 and the new 12 pass, as does seed 6 at 128 devices; their longest repairs took 52, 55, 20 and 41 s.
**Seed 11 (26 s) still fails `repeat-forgotten`, in one of its two cases.** Device 35 saved 139 KB at 33 s, was rolled back, and started at 52.4 s. It took a repeat at 66.3 s for a new write,
though device 44 had listed the first version from 33.7 to 66.7 s. Seeds 3 and 12 had no case of that rule.

## A fourth reading of the promises

A fourth model, without sight of the code, held the rules against the specification and the manual again. Two promises had no rule, and one rule had a gap.

| Promise | Why no rule saw it | Now |
| --- | --- | --- |
| Deletions converge in 60 s | `still-serving` finds holders in the polls, and polls list no deletions: none of the 48 in one run. Only the audit judged them | `still-undeleted`, with the owner as the holder |
| After every start a device gets level with its neighbours before it answers or writes | `unlevelled-answer` covers a start while muted, and `device-went-back` an intact disk. A rolled-back device among neighbours could have served its old disk unnoticed | `answered-before-level`. That the neighbour has listed the version for 10 s is a judgement |
| An item stays in the catalog | `item-forgotten` needed the device to have shown the item first | It also holds a first disk to every existing item |

No run has broken them. Three things were weighed and left without a rule:

- "Out of reach is not lost". From outside, a needless backup looks like one that was moved for balance.
- "Its copy is brought up to date". The promise lets a copy be retired where air is short, and HTTP does not show whether it was.
- Nothing promises that a read or a write succeeds under load, so a node that refused most of them before the calm would pass. The lab's `miss` and `saved_within_5s` measure that.

## Harbor under its own load

The 640-device plan scales writes and faults with the devices, so harbor as it is had never been checked. `-district` gives all 640 the rates of the
64-device plan, whose writes happen to be harbor's 2.3 a second. The rates were fixed before the first run: an episode every 3.3 s, where the project's own target has one in 10.
The note writes go to every tenth device, so that they race as often, and the 640 first notes are spread over 150 s. All roaming reads stay, but nine in ten no longer wait, and so cost no air.
The other plans are unchanged: four of them have the same hash of steps and scenario files before and after.

By the next section's arithmetic, seed 21's repairs take at most a third of the air anywhere. All runs had `-load 10m -budget 50000000`, took 16 minutes at a load average of up to 200, and put every rule to the test.

| Build | Seed | Longest repair, s | Broken |
| --- | --- | --- | --- |
| f860cb6 | 21 | 38 | `unreadable-at-end` 63, `not-kept` 1, `repeat-forgotten` 1 |
| 9aeee79 | 22 | 65 | `unreadable-at-end` 24, `slow-repair` 3, `not-kept` 2, `owner-lacks-item` 1 |
| c9600d3 | 21 | 42 | `unreadable-at-end` 496, `not-kept` 1 (257 notes), `overdue` 1 (by 8 ms, in the audit) |

In the last run the audit passed its 60 s, so far reads were sent with `wait=0`, and their count says little about the node.

| Finding | Evidence |
| --- | --- |
| Small reads across a calm crowd miss for 20 s | Each device reads one note of up to 4 KB from 216 or 333 m away, 1.4 MB in all. 63 and 23 of 640 failed four tries, nearly all with `channel-busy`. About 50 KB/s arrived |
| `keep` stalls in that crowd | With seed 21, device 422 got under one note a second from 690 s on, with no writes and no waiting reads, and lacked 188 at the end. With seed 22 the keepers lacked 1 and 2 |
| A repeat became a second version | Seed 21, device 258, 13 s after its return from a wipe and 27 m from its backup |
| One lost disk was repaired late | Seed 22, device 274. It had 9.8 MB pinned, and new pins came at about 140 KB/s while other crews arrived. Three maps took 62 to 65 s |
| That owner never got one map back | Its backups stood 60 and 75 m away. Its own reads got `channel-busy` for 20 s, 170 s after its return |

Excused, but worth knowing: an owner with a new disk answered "not saved" to three repeats of writes that had been saved.

## Could any protocol pass the scaled plan?

This is about `-crews 40 -load 6m -budget 50000000 -seed 7`, and is worked out from its plan, with no node. One sender moves 218 KB/s, or 13.1 MB a minute,
and senders within 250 m take turns. So the district has about 22 channels while the crews are out (90 to 240 s), 12 once they have returned (from 360 s), and 4 in the calm's grid.

### What must cross the air

| What | Bytes | Where and when |
| --- | --- | --- |
| Repairs after 116 wipes | 371 MB. If listeners keep what they overhear, so that no body is sent twice, 269 MB | From each survivor, within its 60 s; 63 to 463 s. No survivor has over 5.8 MB for one loss in the second case |
| Wiped owners' own items | 145 MB, of which 138 can be the repair itself | By the audit |
| 17,198 writes of running owners | 104 MB as deltas, 385 MB whole | No rule sets a time, or forbids "not saved". Once signed, by the audit |
| Notices | 55 a second of 20 bytes, 1.1 KB/s before repeats | Everywhere, within 60 s |
| A wiped device's catalog | 0.3 MB packed, 0.86 MB at 40 bytes an item | By the audit |
| The notes for two keepers | 1.5 MB each, over about 2 hops: 6 MB | In the grid, by the audit's end |
| The audit's far reads | 640 notes of 2 KB over 2 to 4 hops: about 4 MB | In the grid, in 20 s |

Repairs count only bodies that existed at time 0, on the owner and its nearest device. Left out are those that a write replaced or deleted in time,
16 MB of excused double losses, rollbacks, and all reads. So these figures are low.

### Repairs against the air

In all, the air is ample: 12 channels carry 1,000 MB in those 400 s. The trouble is local. For sets of survivors near one another, we added up the repairs
that begin and are due within a stretch of time, and the most of them that could send at once in each second.

| Protocol | Worst place | Must cross | The air there | Share |
| --- | --- | --- | --- | --- |
| Sends a body for each loss | 8 repairs of 5 disks near (1510, 944), 248 to 338 s | 22.5 MB | 19.6 MB | 115% |
| Sends no body twice | 4 repairs of 4 disks near (720, 860), 328 to 404 s | 14.7 MB | 16.6 MB | 89% |

Even 115% is no proof. Senders that draw the same slot both send, and a close receiver still gets its frame. If every such frame arrived and backoff cost
nothing, that place would carry 23.4 MB. A protocol could also spread copies in idle air beforehand, though only a third of them would be needed.

We then scheduled the repairs as an all-knowing master would: earliest deadline first, one hop, no collisions, no fetching. The table counts late repairs, each being one survivor's bodies for one loss.

| A channel's KB/s for repairs | Is | No body twice, of 126 | A body for each loss, of 177 |
| --- | --- | --- | --- |
| 218 | all of it | 0 | 23 |
| 207 | less 2% of loss and 3% of beacons | 0 | 27 |
| 196 | less a tenth | 0, the longest in 60 s | 29 |
| 185 | less the 15% that Cairn's news takes at this rate of writes | 4 | 33 |
| 155 | what Cairn's repairs reach | 23; 9 MB open at the audit | 40; 34 MB open |

At 207 KB/s with no body sent twice, all writes and packed catalogs fit behind the repairs by the audit, but 30% of the writes wait over 5 s. With writes first, 11 repairs are late even at 218.

### Rule by rule

| Rules that fail | Could a protocol meet them? |
| --- | --- |
| `slow-repair` | **Not shown impossible, but out of practical reach.** It takes 90% of the channel in the worst places, perfect order among crews that cannot hear each other, keeping all that is overheard, and delaying or refusing writes. Our schedule fails if any body is sent once for each loss, or if writes go first |
| `one-holder-at-end`, `unpinned-at-end`, `owner-lacks-item` | **Yes, narrowly.** With no body sent twice, repairs end before the audit from 175 KB/s up. With a body for each loss 3 MB are open even at 218, since the calm cuts 12 channels to 4. The 7 MB that owners need from afar come on top |
| `unreadable-at-end` | For versions lost after a late repair, as `slow-repair`. For owners that lack an item, as the row above. For owners in doubt and the far reads, **yes**: 4 MB against 4.4 to 17 MB |
| `catalog-behind`, `still-catching-up`, `not-erased` | **Yes.** Nine senders cover the grid with good links. All 7,524 changed items, 2,577 of them with new names, are 0.25 MB: 10 s from all nine in turn. The whole catalog is 12 s packed and 36 s plain, of the calm's 70 |
| `still-serving` | **Yes.** Notices repeated five times take 3% of a channel. The whole run's 0.25 MB cross a chain in about 4 s at a third of the rate. A device that cannot show that it is level may also stop serving, which costs no air |
| `unconfirmed-dropped`, `queued-lost` | **Yes.** An owner need not sign or queue what the air cannot take, and a queued write here has 500 bytes |
| `latest-not-on-top`, `displaced-lost` | **Yes.** The 73 forks have bodies of 600 bytes |
| `not-kept` | **Yes,** if repairs have ended: 6 MB against the calm's 15 to 61 MB |
| `repeat-forgotten` | **Yes.** The keys of a device's 30 items take 120 bytes, or one frame with their names' hashes, in 10 s |
| `slow-refusal` | **Yes.** It needs no air |

So the overload explains late repairs, and what follows from them. It does not excuse slow news, outdated answers or the other rules, which need a few percent of the air.

## After the fixes for harbor's own load

The node's engineer ran the `-district` plan twice on e226c58, side by side at a load average of 280.

| Seed | Longest repair, s | Broken | From the record |
| --- | --- | --- | --- |
| 21 | 30 | `overdue` 5 | Five reads with `wait=0` on five devices, all sent within 0.4 s in the audit, took 2.4 to 3.2 s. That looks like a stall of the machine |
| 22 | 47 | `unreadable-at-end` 1 | A far read of 2.7 KB got `channel-busy` for 20 s. Its owner served it and its backup had it, so this is speed |

A fifth model, without sight of the code, then ran each plan once with the check unchanged. The node changed between the runs. The five small ones ran side by side.
*Load* is the mean and the peak of the machine's load average.

| Build | Plan | Seed | Load | Longest, s | Broken | Excused |
| --- | --- | --- | --- | --- | --- | --- |
| e143f63 | 64 devices | 1 | 49, 88 | 43 | | `no-second-holder` 1, `order` 1 |
| e143f63 | 64 devices | 3 | 49, 88 | 80 | `slow-repair` 3 | |
| e143f63 | 64 devices | 11 | 49, 88 | 29 | | `no-second-holder` 1 |
| e143f63 | 64 devices | 12 | 49, 88 | 20 | | `no-second-holder` 2, `saved-twice` 1, `served-unsaved` 1 |
| e143f63 | 128 devices | 6 | 49, 88 | 41 | | `no-second-holder` 3, `order` 1, `refused-appeared` 1, `saved-twice` 1 |
| afc16ec | `-district` | 22 | 58, 108 | 46 | `answered-before-level` 15 | `refused-appeared` 2, `saved-twice` 2 |
| e916fa4 | `-district` | 21 | 73, 122 | 34 | `not-kept` 1 | `latest-not-on-top` 5, `no-second-holder` 2, `order` 1 |

`repeat-forgotten` held in all 23 of its cases, seed 11's two among them. No far read failed under `-district`, though with seed 21 about half of the tries missed.

**Seed 3 broke the 60 s of *survives*,** which it had kept at 8b100fc with 55 s. It was not the machine: the two survivors answered every poll within 30 ms. At 120 s, 13.2 MB had one holder,
more than a minute of air. But the order was wrong too. Device 60's last two maps, 385 KB of the oldest loss there, waited from 120 to 170 s while the total fell by 9 MB.
Device 24 was killed after its partner's wipe, started again at 121 s, and repaired nothing before 150 s. Nothing was lost.

**Seed 22 broke the start rule of *never backwards*.** Device 54 was rolled back and started at 254.4 s among its crew. It said `catching-up` at 255.7 s. At 256.5 s it answered a read without a floor
with its old disk's version of its own note, although 15 neighbours had listed a newer one for 18 s. It served the newer one from 257.7 s. No floor was broken. 4f10834 is the answer to it, and came too late for this plan.

**Seed 21's `not-kept` is speed.** Device 422 lacked 386 of 803 notes when the calm began, 30 at the audit's start and one at its end. The other keeper lacked two, and was not judged since it never restarted.

### The excuses against the promises' words

| Excused | Covered? |
| --- | --- |
| `refused-appeared`: a wiped owner said "not saved" to a repeat of a saved write. Three times here, and once in each of the engineer's runs. Device 579 had already listed that very version again | **No.** The API said that such a write "will never be visible". Since e916fa4 an owner that is catching up says "unconfirmed", and the promises narrow what "not saved" means from one that is alone or does not know that its disk is old. Seed 21 then had no case |
| `order`, `saved-twice`, `latest-not-on-top`: an owner with an old or empty disk took a repeat for a new write. At least six times that overwrote a newer edit | By the manual's paragraph on lost keys, yes. That paragraph narrows "ends with its latest save on top": the overwritten edit is kept as displaced only if the lost disk had made it |
| `no-second-holder`, `served-unsaved`: a device that may have had the backup lost its disk before its next poll | It is a blind spot of the check, and no excuse of the promises. These ten cases are unproved either way |

### The scaled plan at 4f10834

`-crews 40 -load 6m -budget 50000000 -seed 7`, once, at a load average of 132 and up to 215. It breaks 17 of 53 rules. `answered-before-level` held in all 49,582 cases, and `repeat-forgotten`, `slow-refusal` and `overdue` held too.

| Rules | Breaks | From the record |
| --- | --- | --- |
| `slow-repair` 1,237, `one-holder-at-end` 958, `unpinned-at-end` 961, `owner-lacks-item` 1,495, `unreadable-at-end` 2,178 | *survives* | The longest repair had taken 280 s at the audit. No folder had 12 versions of 89 to 185 KB, of devices 160, 347, 352 and 364, or a later one. 178 more were excused. The audit passed its 60 s, so some of its reads did not wait |
| `backup-dropped` 3 | *survives* | In the two cases that we followed, a live backup went 13 to 18 s after another backup's disk was wiped, and a new one came 15 to 20 s later. The owner had probably still counted the wiped one |
| `still-serving` 63, `catalog-behind` 48,911, `still-catching-up` 6,527, `not-erased` 13 | *converged* | Ten items' outdated copies were listed; no read gave one. 176 devices were catching up in the audit, against 295 at b0f57a0 |
| `order` 6, `latest-not-on-top` 2 | *saved*: a late repeat overwrites nothing | See below |
| `latest-not-on-top` 3, `displaced-lost` 1 | old disks | Device 437's fork was unsettled at the audit. Device 6 had reissued, but was in doubt and did not serve it. No folder had device 615's displaced body, and the cause is not traced |
| `bad-write-taken` 3 | the API | A wiped owner answered a false `If-Match` with "unconfirmed". None appeared |
| `saved-twice` 1 | none | An unanswered write was saved, its owner was rolled back, and the repeat got another number. The paragraph on lost keys allows that |
| `unconfirmed-dropped` 147 | *saved*, or speed | Not followed. The rule judges only owners that never lost a disk |
| `not-kept` 2 | none | Each keeper lacked about 1,080 notes |

**The cure for the false "not saved" has a fault of its own.** Since e916fa4 an owner that is catching up answers "unconfirmed" and signs nothing. Later writes do not wait for that write, and its repeat counts as new.
Device 137, back from a wipe at 74 s, said "unconfirmed" at 78 s, saved another write at 99 s, and at 112 s saved the first one's repeat above it. Devices 62, 163, 413 and 512 did the same.
A client that repeats as it is told thus overwrites a newer edit, on one disk. `order` was not broken at b0f57a0. The promises' table still says of "unconfirmed" that a version was signed and that later writes wait for it.

### After the last fixes

The check is unchanged, and these were run by the author of the fixes, once each and several at a time. 4266964 differs from 4199d7e only in taking back the "unconfirmed" that signed nothing.

| Plan | Commit | Longest repair, s | Result |
| --- | --- | --- | --- |
| default; `-district`, seed 22 | 4199d7e | not noted; 46 | both pass |
| seeds 3, 11 and 12; `-crews 8 -seed 6` | 4266964 | 59, 27, 24; 42 | all pass |

Seed 3's pass proves little. Fourteen simulated draws of its plan took 55 to 64 s, and 56 to 63 s on f860cb6, so it is late about half the time.

## Repeats after a lost disk

The promises now say more: a repeat can be dated, and an owner undoes one that it took for a new write. A sixth model, without sight of the code, held the check against that.

Every write with an even number now dates its repeats. Every fourth leaves its key to the node, unless the plan kills its owner around the first try: without the answer there would be no key to repeat.
No random number is drawn for this, and the faults, the movement and the times are unchanged.

| Change | Rules |
| --- | --- |
| New | `dated-overwrote`, `dated-not-saved`, `falsely-superseded`, `edit-not-restored`, `repeat-left-displaced` |
| Wider | `repeat-forgotten` covers "not saved", a write whose first answer was lost, and the backups of its next three successors. `repeat-disowned` covers "not saved" after a signed "unconfirmed" |
| Narrower excuses | `latest-not-on-top` had excused any repeat, and now only the cases that the promises list. `refused-appeared` excuses no dated repeat. `order` needs the later write's disk to be lost, and `bad-write-taken` the key's |
| A narrower allowance | `saved-twice` took any second, higher number for a reissue once the owner had lost a disk. Now an earlier write must have got in between |
| Made exact | `unconfirmed-dropped` and `order` took every 504 for a signed version. The API now gives one to a dated repeat with nothing signed: `superseded`, or in place of "not saved". That broke the old rule five times in four runs. `in-progress` and undated repeats count as before |
| Made exact | `saved-twice` excuses a repeat on another disk whose first answer was lost, as it does one that had an answer |

Judged again, the old records show what the new rules are for. Seed 21 at e916fa4 breaks `edit-not-restored` five times, all of them excused before, and `repeat-left-displaced` twice.
The scaled plan at 4f10834 breaks `repeat-disowned` six times, by the "unconfirmed" that signed nothing.

A mistake on the way: the first `saved-twice` wanted the number in between to have been read. With seed 6 it had only been listed, so a listed number now counts too.

| Build | Plan | Seed | Broken |
| --- | --- | --- | --- |
| a429753 | 64 devices | 1, 11 | |
| a429753 | 64 devices | 12 | `repeat-left-displaced` 1 |
| a429753 | 128 devices | 6 | |
| 14c93b4 | 64 devices | 2, 3, 5 | |
| 14c93b4 | 64 devices | 4 | `owner-lacks-item` 1 |

The first four were judged by replay, once the rules were written. The load average was 23 to 42.

- **A forgotten version stayed displaced** (seed 12). A slow clock gave the repeat the lower number, and the owner reissued it when it met its backups. Two of them still reported the same bytes as displaced 130 s later.
- **An owner reissued the repeat above the newer edit** (seed 6), also with a slow clock, 3 s after it came within 16 m of the edit's backup. It put the edit back 21 s later, just after that backup had restarted. No rule sets a time for this.
- **An owner's items came back too slowly** (seed 4). It got none for the first 27 s of the calm, and lacked one map of 128 KB at the audit, 182 s after its return. Two backups had it.

### The runs at f89c382

One run each from a fresh clone, with the check unchanged. The six small ones ran side by side, and other work shared the machine. *Load* is the mean and the peak.

| Plan | Seed | Load | Longest, s | Broken | Excused |
| --- | --- | --- | --- | --- | --- |
| 64 devices | 1 | 70, 86 | 41 | | `no-second-holder` 2, `displaced-lost` 1, `order` 1, `saved-twice` 1 |
| 64 devices | 3 | 70, 86 | 53 | | |
| 64 devices | 11 | 71, 86 | 24 | | `no-second-holder` 2 |
| 64 devices | 12 | 70, 86 | 21 | | `no-second-holder` 2, `saved-twice` 1 |
| 64 devices | 8317, new | 70, 86 | 33 | | `no-second-holder` 1, `saved-twice` 1 |
| 128 devices | 6 | 71, 86 | 42 | | `no-second-holder` 2, `saved-twice` 2 |
| `-district` | 21 | 169, 266 | 27 | `still-catching-up` 5 | `no-second-holder` 2, `refused-appeared` 1 |
| `-district` | 22 | 203, 309 | 39 | `overdue` 1 | `saved-twice` 3, `displaced-lost` 1 |
| scaled | 7 | 119, 207 | 240, and unfinished | 11 rules, below | about 175 versions in double losses, `no-second-holder` 25, `saved-twice` 24, `refused-appeared` 5, `latest-not-on-top` 4, `order` 4, `displaced-lost` 3, `edit-not-restored` 2, `bad-write-taken` 2, `repeat-left-displaced` 1, `served-unsaved` 1 |

Over the nine runs, `dated-not-saved` held in 816 cases, `dated-overwrote` in 762 and `falsely-superseded` in 223. `edit-not-restored` had 31, of which two were excused. Seed 4 was not run again.

**Seed 21 is the node's fault, and costs only time.** Device 461 never had a fault. It answered `catching-up` from 731 to 742 s, although no poll had shown a new version since 660 s and its catalog was right.
Device 447 stopped listing 1,810 copies at 721 s, before the audit's load, which looks like the same doubt. The cause is not traced, and the machine's load of about 240 may have had a part.

**Seed 22 is the machine's.** The late read was sent at 728 s, in the audit. From 727 to 731 s, 223 devices took over 2 s for a request that does not wait, against a median of 46 ms.

**Undoing can take 20 s.** With seed 6, device 80 was back in its crew from 82 s and put the edit back at 102 s. The backup was off from 88 to 91 s. The promises say "a few seconds", and no rule holds that.

| The scaled plan's rules | Whose fault | From the record |
| --- | --- | --- |
| `slow-repair` 1,107, `one-holder-at-end` 803, `unpinned-at-end` 803, `owner-lacks-item` 1,416, `unreadable-at-end` 1,960 | the node's, or the air's | No folder had 24 versions of 82 to 185 KB, of devices 160, 347, 352 and 364. That is twice as many as at 4f10834. The audit passed its 60 s, so some of its reads did not wait |
| `unconfirmed-dropped` 145 | the node's, in speed | 137 had a pending file at the audit. The other eight were not followed |
| `not-kept` 2 | the node's, in speed | Each keeper lacked 1,095 notes |
| `still-catching-up` 18 | the node's | Two devices, against 176 at 4f10834. `still-serving`, `not-erased`, `backup-dropped` and `order` now hold |
| `repeat-left-displaced` 1 | the node's | Device 458 reissued a repeat with a lower number at 399 s. Device 449 had become a backup of the forgotten version just before, and still reported it at 491 s. Seed 12's case is gone |
| `displaced-lost` 1 | the node's, or the promise's | Device 135 had the only displaced body, and was wiped 63 s after the owner's reissue. No second backup had been made, and the promises do not say that a displaced body gets none |
| `catalog-behind` 10,177 | the check's | 5,057 concern nine writes that were pending when the audit began and were saved during it. In the other 5,120 the catalog had a higher number than any read gave, which is the known limit; we did not follow those |
