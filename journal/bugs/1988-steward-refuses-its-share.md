# 1988. A steward with a full cache refuses a few items of its own share

**Fixed, but for a steward that has no room at all.** **Found** by `TestACrewWithFullCachesCompletesItsLibraryAndKeepsIt`. Of 280 items, the crew lacked 2 on seed 4 and 7 on seed 2. No write is lost, since the owners have the items.

**Cause.** In that story backups take 76 to 91% of the budget, so a share does not fit in what is left. Two rules then used the little room badly.

- All of a share ranked alike, also what other members had pinned. So an item that the crew lacked could not displace one that it had three times. Now the crew's only copy ranks four times as high, which beats even the margin for a copy that was evicted lately.
- A new copy had to beat the best of those that fill a sixteenth of the *budget*. With 160 KB left to evict, that was nearly the best of all, or one that a duty protects. Now it is a sixteenth of what backups and kept items leave.

Seeds 1 to 6 and 9 passed, and the story's mark was taken off. That was too soon: after other changes seed 4 lacked 2, so the mark is back as it was.

**Left.** On seeds 7 and 8 the crew lacks 9 and 3. One steward's backups and duties leave it room for three items, which are all only copies. No other member takes over, since shares do not follow room.
