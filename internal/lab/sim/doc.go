// Package sim plays a district in virtual time: the real node logic and store,
// on fake disks and the lab's radio model. The same scenario gives the same
// history, however many cores play it.
//
// Run plays a whole scenario. A scripted story instead makes a Sim with New,
// mixes RunFor with calls and faults, looks at nodes and disks, and ends with Finish.
//
// # From the command line
//
// cairn lab sim plays a scenario in virtual time, with the real node logic and store on fake disks and the lab's
// radio. It writes a report, and exits with 1 if a promise was broken. The same build and input give the same records
// on any number of cores. It differs from real processes in three ways:
//
//   - Computing takes no time, and a disk's sync only --sync-ms.
//   - Clients call the node and its outbox without HTTP, and answers are dated at the next 20 ms tick.
//   - kill is a power cut: what was not synced is kept, lost or torn at random.
//
// --save DIR stops the nodes at the end and keeps their disks. --from DIR starts a run from those, so that several
// runs can share a long beginning. A device then knows only what its disk does, and the history begins with the
// earlier writes, at negative times. The two scenarios must have the same seed, devices, items and --packs, and no
// skew, become or been-off. Outboxes are not kept.
package sim
