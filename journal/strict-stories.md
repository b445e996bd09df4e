# The last eased stories, and what the new scheduler uncovered

Every story was played in its earliest form on 102 seeds, and all stories on the seeds that CI plays. No limit was changed.

| Story | Cause | Change | Failures before; after |
| --- | --- | --- | --- |
| a backup is damaged two hops from its owner | only the partner could restore it, and chose a nearer device | the device fetches it again, and pins it | 102 of 102; 0 of 200 |
| a keep has outgrown a budget of 1 MB | 400 KB stayed empty for transfers, so it held seven maps only if two were backups | a keep may borrow half of that room, if the largest item can still arrive | 44 of 102; 0 of 60 |
| a district at the slowest rate | waiting reads kept the allowance 1,500 bytes in debt, so no list was sent for minutes | every 10 s eight wants ride in a frame that is leaving | a new small story: 200 of 200; 1 of 200 |
| members pool their pieces | a request that brought nothing was not repeated for 200 s, and two runs of pieces could share the bits of its set | it is repeated on idle air, with the runs shifted | with the first requests lost: 200 of 200; 0 of 200 |

## Choices

- **Mending** had been removed as needless. It also restores a backup while the owner is away, which nothing else does. The partner is still told at once:
  waiting for the copy first would delay the repair when none is near. A copy that arrived before custody saw the damage was at first left unpinned, on 6 seeds of 40.
- **A keep is still refused** if it does not fit without the loan, so that the loan is slack for items that grow.
- **Pooling** asks again only on idle air, since on busy air most requests are in vain and the allowance is short. The repeat and the shift were not measured apart.

## Wrong guesses

- That airing each word twice would do for the wiped backup: 31 seeds of 600 failed. The repeat only shifts the cycle. Never leaving a word to another teller gave 11 of 400.
- That all failures of the pooling story were the product's. It gave each member two pieces in four by that member's own count, which drifts with each loss,
  so on 15 seeds of 400 the members had under 75 pieces between them. Pieces are now numbered as they are sent.
- That the overtaken twin's failures (7 of 300) were the product's. In each, the write was not yet stored when the story went on. It now waits for that, and expects the same on the usual radio.

## Tails that remain

| Story | Seeds failing |
| --- | --- |
| the first word of a wiped backup is lost, in 25 s on the usual radio. Word crosses a hop every 12 to 15 s, so two lost beacons cost 30 s. Airing a start whenever its word is 2 s fresher, for twelve beacons, gave 0 of 600 | 11 of 300 |
| an urgent item crosses eight busy hops in 5 s | 1 of 40 |
| a wiped device soon has a kept item that is edited every second | 1 of about 200 |
| a dated repeat overwrites nothing: a read without a floor, just after the save, got the version before | 1 of 102 |
| third holders: a cache was 8 bytes short of the fullness that the story needs | 1 of 102 |
