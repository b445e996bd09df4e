# 236. A forgotten edit is still not back after a minute

**Found** by a model reviewing the fixes, which played an unchanged story on more seeds. It began to show with the fix of [47](47-crawling-news.md), which changed what each seed plays.

**Showed** in 4 of 2,000 meetings. The owner served the repeat for 62 to 93 s.

**Cause.** The link to the holder carried requests but no body, and often looked good. So the owner kept asking directly, and the holder kept sending directly. It ignored requests
that came by the device between them while such a transfer was under way.

**Fix.** After 10 s the owner asks by a neighbour that is clearly better heard. A direct transfer that has lasted 5 s gives way to such a request.

**Tried.** The second change alone left 3 failures in 4,000 meetings.

**Cost.** On busy air, a direct transfer that would have ended may be begun again by the longer way.

**Test.** `TestAForgottenEditComesBackRoundAPoorLink`, unchanged. It failed with `-first` 12, 15, 32 and 37, and now passes on 1 to 100, which are 4,000 meetings.
