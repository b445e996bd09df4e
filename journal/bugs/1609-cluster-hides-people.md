# 1609. A cluster on the map gave only its first victim's people

**Showed.** Victims of 1 and 12 people read "1 reported +1".

**Fix.** The label sums the people who still need help, and calls the rest items. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `TestAClustersLabelGivesItsPeople` in `page`.
