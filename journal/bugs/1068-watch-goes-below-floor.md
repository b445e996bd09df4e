# 1068. `watch` and an open map went back to older versions

Models testing the commands and the page from outside found it. `Watch` and `List` had no floors, and the page had them only for what it had read. A listing leaves deleted items out, so the map never learned the version of a deletion.

`Watch` now skips what is below a floor, or below what it has given. `List` leaves it out and names it, which `ls` did by itself; `restore` asks for `BelowFloors`. The page remembers what it has listed while it is open, and asks after an item that vanishes from the map or the board, so that a deletion gets its floor.

`TestWatchAndListGiveNothingBelowAFloor`, and in Chromium `TestTheBoardAndTheMapGoBackToNothingOlderOnAnOlderDisk`, show it.

**Cost.** One look at the floors for each event. A Go program that wants the device's raw catalog must set `BelowFloors`.
