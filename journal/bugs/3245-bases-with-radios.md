# 3245: two bases in radio range could not work as a pair

**Fixed. Found** by a model testing bases from outside. `cairn retire` waited for ever, and a wiped base was never filled.

**Cause.** A message to a radio neighbour went by radio, and a base believes its mate only by the link, which proves the name.

**Fix.** Mates always write to each other by the link, and a message counts by the way that it came. It costs nothing.

**Test.** `TestTwoBasesInRadioRangeWorkAsAPair`.
