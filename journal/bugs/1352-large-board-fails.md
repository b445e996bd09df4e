# 1352. `cairn board` fails once the board passes 32 MiB

**Found** by a model testing the clients from outside, with 1,200 records of 30 KB. The command asked whether the node was running.

**Cause.** The Go client bounds every answer by what a page of the catalog can take. The board has no pages.

**Fix.** That bound does not apply to the board.

**Cost.** The client's memory grows with the board, as the device's does.

**Test.** `TestABoardOfManyLongRecordsComesWhole`.
