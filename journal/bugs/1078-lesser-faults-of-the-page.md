# 1078. Six lesser faults of the page

A model testing the page from outside found them. The tests are in Chromium.

| Showed | Cause and fix | Test |
| --- | --- | --- |
| A "found" marker stayed at a corrected place | A follow-up has its record's old place, and was hidden only beside the record. The map now asks whether that has moved away. | `TestMarkersHideNoVictimAndKeepNoOldPlace` |
| A victim hid under a hazard's "+1" | One sign stood for a cluster. Each other kind that is open now has its sign beside it. | the same |
| A cleared hazard of a silent owner had no mark | Only layers told of 30 minutes without news. Records now do, and a closed one gets a `?`. | `TestAClearedHazardOfALongSilentOwnerIsMarked` |
| Two Unicode forms made two sectors | Sectors are now normalised, as names are. | `TestASectorThatHasEmptiedCanBeLeft` |
| "No form" stayed after the device was back | It asked once, and now asks until it is answered. | `TestARecordsFormComesOnceTheDeviceIsBack` |
| Large text ran off the Device tab | The tabs kept to one row, so a browser's least font size pushed the last one off. They now wrap. | `TestTheTabsStayOnTheScreenWhateverTheirFont` |
