# 1607. An emptied form saved the next victim at an old position

**Showed.** Somebody typed in New victim, erased it and walked 600 m. The form looked new, but was the draft, with its place.

**Fix.** An empty form keeps no draft, and a reopened one says so. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `TestAnEmptiedFormIsNoDraftAndAReopenedOneSaysSo` in `page`.
