# 1077. A basemap's ferry routes were drawn as streets

A model testing the map from outside found it. Any line that `classify` did not know fell through to a road or a path: cable cars, runways, cliffs and unbuilt roads too.

Only the kinds that are known to be ways are now drawn and named. `TestOnlyWaysAreDrawnAsWays` shows it, for the three schemas.

**Cost.** A street of a kind that none of those has is left out.
