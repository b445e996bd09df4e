# 1627. A van with a working link and no neighbour could not save

**Fixed.** **Found** by a model that played a task force: such a van could not get an urgent note out.

**Cause.** Far ends stood in for neighbours only on a device with `--no-radio`.

**Fix.** They do on any device that has listened and has no neighbour. That is one predicate, `savesOverLinks`, in the four places that asked for the flag. Writes, repairs and audits then follow the rules that a base already had. Back among neighbours, the van gets further backups there like any holder with too few.

**Second fix** (`holding/far_ends.go`). A van beside a full or poor neighbour still did not turn to its link, nor did one whose neighbours had left within 15 s. Far ends are now the last candidates for any version that lacks its second holder. They are also taken when a write would take the room of the crew's repairs. [Bug 3275](3275-slow-link-beats-a-usable-neighbour.md) has the rest of when.

**Not chosen, on paper.** One list of neighbours and far ends would delete the predicate. But that list also says whose room counts for the crew's repairs, and who takes thirds. A base's room would let a van fill crewmates that have no link, and thirds would cross a metered one.

**Left.** A neighbour that stands close but loses most frames can pass for a good one. A write to it then ends as unconfirmed, and reaches the far end some seconds later.

**Cost.** Such writes and repairs cross the link.

**Tests.** The stories in `lone_van_test.go`, and `TestAVanWithNoNeighbourIsAloneOnlyWithoutItsLinks` for the page. `TestAVanTurnsToItsLinkWhenItsNeighboursWillNotDo` failed before the second fix, and `TestAVanBesideNeighboursWithRoomSavesNothingOverItsLink` bounds its cost.
