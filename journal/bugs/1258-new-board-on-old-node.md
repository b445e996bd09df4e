# 1258. The board called every marked record unknown at a node of b5f928ba

A model testing the fix of [1064](1064-board-goes-back.md) from outside found this regression. Such a node gives no `heard`, which the client took for an empty list.

The client now checks its floors against the record's thread there. `TestADeviceThatListsNothingAsHeardIsJudgedByItsThreads` shows it.

**Cost.** That node lists no deleted follow-up, so one that it lacks altogether goes unnoticed until it is upgraded, as with its own command.

**Open.** `TestAFollowUpIsMissedAtADeviceThatListsNothingAsHeard` in `client` is marked for that. Such a node answers the same for a follow-up that was deleted as for one that it lacks. Calling both unknown, judged on paper, would leave a record unknown there for good once a mark was taken back.
