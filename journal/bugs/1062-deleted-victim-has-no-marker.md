# 1062. A found victim whose record was deleted had no marker, and its row opened another

A model testing the page from outside found it. The map filed the record under its follow-up, but then drew the deleted item, which has no place, and hid the follow-up as belonging to it. The row led to whatever had the name now, so a tap on a status marked the new victim.

The follow-up now stands for the record on the map. The row opens a view of the deleted record alone, whose statuses are saved as about no present version, which is what keeps them with it. `TestADeletedVictimHasItsOwnMarkerAndRowBesideOneThatTookItsID` shows it in Chromium.

`cairn mark` has only the name to go by, and marks the new record.
