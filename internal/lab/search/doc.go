// Package search looks for broken promises in small random districts. A seed
// decides the movement, the load, the budgets and the faults. Every run ends
// calmly, and then each saved version must be readable and on two devices.
//
// # What is drawn and checked
//
// Each seed of cairn lab search draws 3 to 7 devices, a workload and faults. Then the faults end and the devices
// gather. Half of the seeds also repeat refused writes after newer edits, across pauses, restarts and changed clocks.
// Their clients hang up, and use the real outbox. 90 s later all must read each item's latest write, and two must hold
// it.
//
// Every search also checks level-too-soon. A device that is level within 4.4 s of the first answer to its greeting
// must know every version that those had which answered in the first 1.4 s. Far ends are not checked.
//
// --wide draws other plans, which may also have these. Their own rules' findings are printed, but are not in the
// report of --out.
//
// What is drawn, and what is checked of it:
//
//   - a second site, joined by one or two links or a base, with outages: both sites count as one island.
//   - a body of up to 900 KB, edited and read in ranges; a power cut for all the moment that it is saved: blend: the
//     bytes are those written. broken-off: a sound disk has every chunk that it serves.
//   - several devices that lose power, disks or batteries together.
//   - low batteries after the calm: not-handed-over: 90 s later two devices with charge have each of their versions.
//   - a new write of each item that ends in conflict: conflict-unsettled: 90 s later no reader is told of one.
//
// --order adds pipelined writes, writes that wait out a pause, and floods of keys. In most seeds each node keeps only
// 1 to 8 receipts, witnesses, notices and open writes. A copy of the owner's disk is read whenever one of its writes
// is answered or leaves the outbox.
//
// These rules must hold:
//
//   - receipt-lost: A waiting write keeps its receipt.
//   - sequence-fell: A write's count is above those of the earlier ones that the disk still has.
//   - signed-out-of-order: A write that was sent after another's answer, or behind it on one connection, gets the
//     higher version.
//   - deletion-unsigned: A queued deletion of what was saved is signed, unless the disk has lost the item and the
//     request has no base.
//
// --chain adds up to four sites or bases to any plan, each linked to the one before, with items and faults of their
// own. Some ends dial each other, connections are reset, and other traffic holds up one direction of a path. --sites
// makes the plan one of two or three sites with homes of their own, and adds one or two bases, couriers and visitors.
//
// --shift has some devices come back after hours, with old catalogs. In most seeds no backlog of news reaches a
// starting device for a while, so it goes by lookups. --stream is the same with so much news that it comes as a
// stream, and takes about 10 s a seed.
//
// --mesh plays each plan over a mesh.
//
// --growth makes the edits of every second item append a line, and large bodies pack.
//
// --retire adds two bases and orders of the office, with lost disks and splits during them. --holders adds handovers,
// rotten chunks, cards with no free block, and reads with older=ok. What a node reports is held against what a power
// cut would leave on the disks. The two together also fill the bases' cards, and have retired bodies rot on one.
//
// These rules must hold:
//
//   - signed-under-order: No write is covered by the order that its owner had when it was first sent.
//   - pin-not-synced: A pinned version is synced with every chunk, unless that disk was damaged.
//   - unsafe-release: A pin becomes a copy only beside two others that are not both low, unless a disk was lost or
//     damaged.
//   - unsafe-handover: Each pin of a device that is called safe is whole on another that it has heard in this run, and
//     that is not low.
//   - deleted-served: No older version is served from under a deletion, unless a disk was lost.
package search
