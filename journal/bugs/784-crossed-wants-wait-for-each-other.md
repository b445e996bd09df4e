# 784. Members that asked at the same moment each left the repeat to the other

**Fixed.** Seven of ten members lacked one file of a folder for 17 s, on idle air and beside three holders. One walked away without it. No wrong answer was given.

**Cause.** Three members told their wants in the same tick. The holders counted them as served, but none of the seven heard a piece.
A device does not tell a want while a neighbour's stands, so each of the three waited for the other two until the wants had nearly lapsed.

**Fix.** Of those whose wants crossed, the one with the lowest id asks again after two periods, if the air is idle and a member holds the item.
Letting all of them repeat would cost more frames, and was not tried. On busy air they still wait for each other, as they do if that one leaves.

**Test.** `TestAFolderOfSmallFilesSharesItsHandshakes` failed with `-first 5`, and now holds with 1 to 20. The fix has not been priced on a whole run.
