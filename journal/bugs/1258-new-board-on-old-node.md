# 1258. The board called every marked record unknown at a node of b5f928ba

A model testing the fix of [1064](1064-board-goes-back.md) from outside found this regression. Such a node gives no `heard`, which the client took for an empty list.

The client now checks its floors against the record's thread there. `TestADeviceThatListsNothingAsHeardIsJudgedByItsThreads` shows it.

**Cost.** That node lists no deleted follow-up, so one that it lacks altogether goes unnoticed until it is upgraded, as with its own command.
