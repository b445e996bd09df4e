# 1258. The board called every marked record unknown at a node of b5f928ba

A model testing the fix of [1064](1064-board-goes-back.md) from outside found this regression. Such a node gives no `heard`, which the client took for an empty list.

The client now checks its floors against the record's thread there. `TestADeviceThatListsNothingAsHeardIsJudgedByItsThreads` shows it.

At first a follow-up that such a node lacked altogether went unnoticed, so the board could go back to "evacuated". The node answers the same for one that was deleted, so the record is now outdated in both cases. `TestAFollowUpIsMissedAtADeviceThatListsNothingAsHeard` has lost its mark.

**Cost.** Until that node is upgraded, a record is needlessly outdated there for a user who has seen a status that was then deleted.
