# 3289. Once a chat uid had been deleted, its later messages overwrote each other

**Fixed.** **Found** by a model testing the day's fixes. A phone beyond a split got only the last of a siren's three texts, and was not told.

**Cause.** Only a word of the picture can replace a deletion, so each later message of that uid was one, and replaced the one before.

**Fix.** Such a message is logged as well. It takes over the deletion's names of what is hidden, so the deleted messages stay away, and no others do.

Logging it alone was rejected on paper: 68afbae6 hides every logged message of a deleted uid.

**Cost.** Two writes for each such message.

**Test.** `TestNoTextIsLostUnderAUidThatHasBeenDeleted`.
