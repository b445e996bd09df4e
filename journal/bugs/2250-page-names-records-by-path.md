# 2250. The page's lists called a record by its path, and left out its note

**Fixed.** These were the last of the page's smaller faults, after [the board's](../board-named-status.md).

**Showed** in Chromium. A hazard's row read `records/hazard/7DRH`, with nothing of the gas in the cellar. So did the heading of its form, its drafts and its writes in the outbox. A mark ended on a page that was called "found".

**Fix.** The one function that gives an entry its title now calls a record "Hazard 7DRH". A follow-up of a record is headed "Hazard 7DRH: cleared". A row of the list of items has its record's note, if the listed version is on the device or in its outbox (`notes.js`).

| Not chosen | Why |
| --- | --- |
| End a mark on the record's own page | The follow-up's page says whether the mark is saved. The page of an own record says "Saved on two devices" of the record, which would pass for the mark |
| Take the notes from the board | That reads every record and raises its floor, which stands for having seen it |

**Tests.** The two of `naming_test.go` in `apps/page` failed before.
