# 1491. `mark` closed a new victim whom its user had never been shown

**Found** by a model testing the clients from outside, on real processes.

**Showed** after an ID was used again, in three ways. `board --near` had shown only the deleted record. Or `board --csv` had met a full disk. Or `get` had written to a closed pipe.

**Cause.** The row of a deleted record raised no floor once its ID was taken, and with no floor a mark is about the listed version. In the other two the floor rose, and nothing noted the failure, as in [1470](1470-failed-get-counts-as-read.md): `board` never did, and a closed pipe ends `get` at once.

**Fix.** Such a row raises the floor to the version that its follow-ups name. A board that fails notes each floor that it has raised as undelivered, those of statuses too. `get` makes that note before it delivers.

**Its first form** voided the note of a user who had queued the new record themselves, so their mark went to the deleted one. Another tester found it. That note now rises with the floor.

**Not chosen.** Having `board` make its notes beforehand. Leaving a pager early would then get marks refused. So a board whose pipe is closed still counts as read.

**Cost.** One more empty file for each new version of a record that `get` reads, and a look-up for each follow-up on a board. A user who knows a deleted record only from their own queued write and its row is refused a mark once the ID is taken, until they read the board.

**Test.** `board_unshown.txtar` in `cmd/cairn`.

**Later.** A row whose body could not be read had the same fault, and now has notes of its own. [The entry](../board-named-status.md) has the options and the cost. `board_row_without_body.txtar` in `cmd/cairn`, `TestABoardDoesNotGoBackFromARowWithoutItsBody` in `client` and `TestThePageDoesNotGoBackFromARowWithoutItsBody` in `page` show it.
