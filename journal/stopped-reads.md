# Four ways in which reads stopped

## A burst of hazards

400 urgent notes kept the miss near 60% for the rest of a 15-minute run, the last five minutes of it on empty air. Urgent wants ignored the lists' allowance but were charged to it,
so each device owed minutes of silence. They now have a third of the lists' share, and are not told first while urgent pieces are over theirs.

| | Before | After |
| --- | --- | --- |
| That run: wants' worst minute; miss from the twelfth minute | 51% of the air; 59% | 5%; 0% |
| `laptop`, seeds 1 to 3, miss without hazards | 9.4, 11.7, 19.1 | |
| with one a second | 23.2, 22.9, 32.4 | 14.9, 17.3, 24.9 |
| devices reached in 5 s, % | 66, 67, 59 | 65, 65, 61 |

We did not split the remaining 5.6 points; the hazards' own tenth of the channel is part of them. A lone hazard over eight busy hops takes the same time as before, on each of 60 seeds.
Only capping the debt would have left all of the allowance to hazards for as long as they last.

## A full relay

A member passed on no want for its group, since it "has its own opinion". One that cannot store the item has none. It now passes on every hazard's, and hands the body on from memory.
A chain of strangers never showed this: it needs one group whose ends do not hear each other.

## Silence taken for absence

A group with no link to another did not ask for what no inventory listed. Two things made inventories silent about what was there.

- **A page over 1,000 bytes was not sent**, from about 128,000 held items on, and the last small one stood. It is now sent as untold, and silence counts only for items that every member's latest page covered.
  Sending such pages in slices would take 62 KB of beacons a round at 500,000 items, which is over ten minutes.
- **Each edit made a device forget the item's holders.** With an edit a second, in step with its ticks, a wiped member saw none whenever it looked. It lacked a kept item for 50 s on idle air, and
  for over 20 s on 19 seeds of 24. If a member had the version before, the group is now taken to have this one, and holders say so again: 0 of 60.

We first looked for the second with waiting reads on busy air, and found gaps of 20 s at most. In one run of 128 devices, a wiped one had missed a busy 5 KB item
that its group kept for three minutes. Its records are gone, so it may have had a further cause, which the checker's rule `starved` would show.

## A long list of writes

At 65,536 entries the one that came first was dropped. A wiped owner fetches its list from the top down, so it dropped the top and began again, for ever, and saved no write meanwhile.
A simulated second went from 35 ms to 900, nearly all in `List.Gap`. The item's lowest entry now goes instead.

## An unused floor

The new rule then fired in 2 of 18 black-box plans in the simulator. Repairs had set a price of 120 to 168, and the busy item's want, of grade 110, was never told, so the copies' floor had nothing to send.
Above such a price a device now tells its four best wants every 10 s. A story of this failed 2 seeds of 18 before, and none of 60 after; miss in one of those plans stayed at 63.9.

In that plan, items of 13 and 62 KB still went unfetched for two minutes, and must: a 64th of the channel is 470 KB in that time, or 7 KB for each of 64 devices. For three minutes after any lost disk,
the rule therefore covers only items of up to 7 KB.

## A hazard that stalls on its way

Over eight busy hops a hazard took more than 5 s on 4 seeds of 80. We guessed at lost wants, but traces showed two other causes.

- **Its notice crossed each hop once.** One that was lost waited over 2 s for beacons to show it. Each device now floods a fresh hazard's notice three more times.
- **Holders that began together all gave way**, and then waited a period and a half for each other's runs. A hazard's run now counts as ended after eight frames of silence.

| Seeds 1 to 80 | Neither | Notices | Runs | Both |
| --- | --- | --- | --- | --- |
| Over 5 s | 4 | 3 | 4 | 0 |
| 4 s or more | 20 | 9 | 14 | 1 |

The burst's story fails on 1 of seeds 1 to 16 either way: seed 14 before, seed 2 after, with 17.9 and 17.4 misses on average against a limit of 24.
Repeating for at most four hazards at once did not help seed 2, so there is no such limit.
