# 922. Wiped owners wait long for their items, and small reads are refused meanwhile

**Open.** **Found** by the black box on seed 4671 at e725860e, as `owner-lacks-item` and `unreadable-at-end`. Nothing was lost in that run.

**Cause of the wait.** Four of the run's five wipes hit one crew, whose four owners had 10.7 MB between them.
An owner's fetch ranks below every due repair, so device 45, whose items had two backups again, came last. The crew newly pinned this in the 70 s of calm:

| The version had | On its owner, MB | On another device, MB |
| --- | --- | --- |
| one holder | 2.2 | 4.0 |
| two or more | 3.1 | 6.2 |

About 1.5 MB was left. Pinning an overheard copy takes no air, so the table overstates what was sent.
In the simulated plan, bodies took 59 s of air in those 70: 19 for repairs, 20 for owners' other items and 14 for further backups. Three draws of it ended with 0, 1 and 1 items lacking.

**The refused read** came 92 s into the calm, when the record no longer shows what took the air. Six of 64 such reads were refused at first. It looks like [bug 393](393-read-refused-after-the-calm.md), and is not traced.

**The story** has 16 devices with 28 maps of 100 KB each. Two come back empty after a minute, just as a third is wiped.
On each of seeds 1 to 6, owners lacked 1 to 11 items after 70 s. On the five that were timed they had all by 79 s, and the others sent 14 to 15 MB, near all that the channel carries.
Once every surviving item was on two devices, a wiped owner still missed four reads of a 4 KB note in a row, on all six.

**Seed 5 loses one item, and promise 5 excuses it.** We guessed that the first two wipes took both its holders at once. That was wrong: it lay on devices 13 and 5, wiped at 10 s and 70 s.
Device 13 stayed off meanwhile, so device 5 could not know of the loss. It acted on the silence after about 30 s, and had passed on 27 of the 28 items when its own disk went.
The checker reports one excused loss and no violation. The story waits only for items that outlive the wipes, and leaves the rest to the checker.

**Next:** let a small waiting read go ahead of an owner's fetch, and see whether further backups can wait for the owners.

**Test.** `TestThreeWipedOwnersGetTheirItemsBackAndCanReadMeanwhile` is marked. `TestPromises` applies both rules, and no mark covers them there.

**It can fail CI.** At aeddf9d9, seed 2 of `TestPromises` broke `unreadable-at-end` once: in the audit, device 43 was refused a note of 3 KB as `channel-busy`. That looks like this bug, but the record was not kept, so it is not traced.
We left the rule unmarked, since a mark would also hide an item that nobody can read.
