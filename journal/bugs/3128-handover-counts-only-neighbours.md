# 3128. `handover` could not use the linked base, or most of a mesh

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** as "no device named by --to is in reach", on a device whose status named that base as linked. On a mesh it showed for any crew to which the device had no tie.

**Cause.** A handover asked only the radio's neighbours. Far ends stood in only on a device that had none, and on a mesh the chooser decides who is a neighbour.

**Fix.** A far end that `--to` names is asked and given bodies as a neighbour is (`holding/handover.go`). On a mesh, the overlay makes guests of up to 16 named devices for as long as the handover runs (`overlay/sought.go`). It learns their addresses from the chooser, which names eight devices in each seating.
The mesh's script then still failed in three runs of five, for [3422](3422-offers-abroad-hold-up-a-handover.md).

**Rejected**, on paper. Counting far ends that are not named would put a handheld's whole disk on a metered link. Passing the named devices off as crewmates would merge two cells, and move their backups to the crew that is leaving.

**Cost.** While it hands over, a device sends each frame to those guests too. In an island of 128 it can take 24 s to learn an address.

**Tests.** `TestACrewHandsOverToTheBaseThatItNames` and `TestADeviceOnAMeshHandsOverToOneThatIsNoNeighbour`.
