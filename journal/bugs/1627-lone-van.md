# 1627. A van with a working link and no neighbour could not save

**Fixed.** **Found** by a model that played a task force: such a van could not get an urgent note out.

**Cause.** Far ends stood in for neighbours only on a device with `--no-radio`.

**Fix.** They do on any device that has listened and has no neighbour. That is one predicate, `savesOverLinks`, in the four places that asked for the flag. Writes, repairs and audits then follow the rules that a base already had. Back among neighbours, the van gets further backups there like any holder with too few.

**Not chosen, on paper.** Offering far ends beside neighbours would put backups on a metered link that the crew could keep. Using them for writes alone would be a weaker copy of the rules, with no repair.

**Left.** A neighbour counts for 15 s after its last frame, so a write in that time can still be refused. A van that has only a poor or full neighbour does not turn to its link.

**Test.** The four stories in `lone_van_test.go`, which failed before, and `TestAVanWithNoNeighbourIsAloneOnlyWithoutItsLinks` for the page.
