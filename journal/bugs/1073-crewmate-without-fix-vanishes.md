# 1073. A crewmate that lost its fix vanished from the map

A model testing the page from outside found it. Members of the group were drawn only at a present position, and the last known one only for devices beyond the group. `cairn status` and the Device tab had the same gap.

Every device that is not drawn at a present position now stands where it was last heard, with the age of that, and both lists give it. `TestACrewmateThatLosesItsFixStaysWhereItWasLastHeard` in Chromium and `items.txtar` show it.
