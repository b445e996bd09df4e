// Package check judges a run against the five promises and the copy budget. It
// works from the run's records alone and shares no logic with the node.
//
// # The checks
//
// The checker imports nothing of the node. It rebuilds who ran, who had a good link and who held what, and judges the
// promises and the copy budget on that. It holds the devices' reports against a spot check each second, and against
// the disks at the end. No write may go above a later one that the same disk has met, even for a moment. A repair may
// not outlast its 60 s, even if no second disk is lost. After a story's calm ending, the latest write must also be on
// top, readable everywhere and on two disks. Where an earlier one on top is excused, every final read must flag a
// conflict. No reader may be told of a displaced version while its owner's disk is whole. Under the default policy no
// device may starve: miss a small item that it reads often for two minutes, with a holder one good hop away. For three
// minutes after a lost disk, the item must also fit that device's share of the air that repairs leave.
//
// CAIRN_LONG=1 go test ./internal/lab/check -run Planted builds the node with one bug at a time, and expects the right
// rule to catch it.
//
// # What is excused
//
//   - A second lost disk, a lost displaced body or a single holder, unless the survivor had time to repair. That is 60
//     s in one island with the device that lost the first, or 60 s with any good link once it could know: after 10 s
//     beside that device, or 30 minutes of its being off. Stretches of 10 s or more add up.
//   - A late repair, if its island had over 4.5 MB to repair. It is timed only beside a device whose budget would hold
//     it with all that this ever had pinned.
//   - A single holder or a failed final read, if no budget has room for the version beside its backups.
//   - Bytes under a deletion, on their holders, if the owner may have written over them unseen.
//   - A wrong age, by as much as clocks changed in that direction while devices that may have known the version were
//     off. One that is marked as a lower bound may also leave out their time off, or all before its device's start on
//     a damaged disk; only the simulator's own check sees that mark. Not on a device that has run since it had the
//     true age, or after 60 s beside one.
//   - An earlier save or a repeat on top, if the owner had a twin. Or if it lost its disk, and each holder of one of
//     the two writes lost its own or had that age from a changed clock. An owner that has kept its new disk is a
//     witness, unless the later write waited unsigned while its clock changed.
//
// # Limits
//
//   - The records show no frames, so a wrongly sent version is caught only by its effects.
//   - Conflicts are checked only in the simulator, and not in a saved run.
//   - With real processes a report may trail by 1 s, or be lost in a kill.
//   - Damage is not held against a device until it uses the bytes.
//   - The budget check does not see partial transfers, signatures or displaced bodies.
package check
