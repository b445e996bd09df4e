# 1070. People who were added after an evacuation were counted as evacuated

A model testing the page from outside found it. Only the record's row said "before the last edit". The counts and the marker said "8 evacuated".

No device can tell an added victim from a mended slip, so the status stays, as the manual promises. But the count and the marker now have a `?`, the marker keeps its strong colour, the board has a warning, and the same status can be given again to settle it. The API's counts have `before_edit`, and `cairn board` prints it. `TestPeopleWhoAreAddedAfterAnEvacuationAreNotCountedAsSafe` shows it in Chromium.
