# 1629. Status hides a neighbour's low battery, and the devices of another incident

**Showed** in `cairn status`. Only the table of further devices had a battery, so one at 4% vanished from it by coming near. Forty devices of another incident showed only while no neighbour was heard.

**Fix.** Both tables, and the page, give the charge and `LOW`, which comes from the device's [vitals](../fleet.md). The line `strangers` counts the senders of the last minute whose frames do not open.
A sender counts from its second frame, since noise names another each time. It is no risk: two incidents may share a channel for days, and no promise depends on it.

**Test.** `TestStatusCountsTheDevicesOfAnotherIncidentAndShowsALowNeighbour`.
