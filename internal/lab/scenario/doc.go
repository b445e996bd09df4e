// Package scenario says what a run plays: the radio's settings, the devices'
// movement, the items, the operations and the faults. A scenario comes from a
// folder, from a built-in generator or from a Go literal.
//
// # The folder
//
// scenario.json needs only seconds, and mobility names a trace. Device 7 is called d007.
//
//	{"name": "drill", "seconds": 1800, "seed": 1, "measure_from_s": 0, "mobility": "mobility.movements",
//	 "copy_budget_bytes": 50000000, "read_deadline_ms": 5000, "sync_ms": 0, "radio": {"range_m": 150}}
//
// "lan": {"bits_per_s": 1000000000, "round_trip_ms": 2} adds one network whose rate all share, for the simulator only.
// Every device then has --lan, and the fault plug puts it on that network. While a base is on it, the checker takes
// all who are for one island.
//
// Bodies are random bytes. With "packs": N or --packs N, each shrinks just under N times when it is packed, and they
// have nothing in common.
//
//   - items.csv has the columns item,owner,name,bytes,x,y,exists, optionally urgent, edited_s, made_s. Items count
//     from 0. The place may be empty. One that exists starts on its owner and the nearest other device. It was last
//     saved edited_s before the run, or else just before, and first saved made_s before it.
//
//   - ops.csv has the columns ms,op,client,device,item,changed. read, write or delete, in time order. A client keeps
//     its floors across devices. A write replaces changed bytes.
//
//   - forecasts.csv, which is optional, has the columns ms,device,x,y,within_m,for_ms. The device names its run of 16 devices as
//     its crew, and tells it to go there next.
//
//   - links.csv, which is optional, has the columns a,b,bits_per_s,round_trip_ms. Device a dials b over a path of that rate each
//     way, from 9600, and a round trip of up to 2000. While it works, the checker takes both ends for one island.
//
//   - sites.csv, which is optional, has the columns device,site. The home sites with which devices are enrolled; all for a base.
//     Every device begins with all names, as after couriers have met. With "site_catalogs": true, one that has a home
//     begins with only what a base tells its site.
//
//   - devices.csv, which is optional, has the columns device,copy_budget_bytes, optionally radio. The devices that differ. One
//     whose radio is false has only its links and the lan.
//
//   - faults.csv, which is optional, has the columns ms,fault,device,arg. These, and the simulator's own.
//
// The faults are:
//
//   - kill, start; pause, resume: on the process.
//
//   - mute, unmute: the radio neither sends nor hears.
//
//   - deafen, undeafen: it sends but does not hear.
//
//   - unlink, relink: its links over IP carry nothing, and neither end is told.
//
//   - wipe; snapshot, rollback: a stopped device loses its data; the data is copied aside, and put back.
//
//   - been-off: only at 0 ms: the device has been off for arg seconds, and stays so until a start. Its catalog lacks
//     the items that were made since, and has the first version of those that were edited since.
//
//   - low-battery: a running device is told that it has arg seconds left. Only a kill ends it.
//
//   - skew: the wall clock is arg seconds from true.
//
// Tables may be gzipped, or saved by any spreadsheet as UTF-8 or UTF-16. What could be read in two ways, such as 1.234
// among semicolons, is refused with its line.
//
// # Faults that only the simulator plays
//
//   - crash: the power fails after arg more disk operations.
//   - disk-full, fail-sync, slow-disk: writes fail; syncs fail; a sync takes arg ms. disk-ok ends them.
//   - damage, lose: file number arg has a byte inverted; it vanishes.
//   - deaf: the device stops hearing device arg.
//   - duplicate, delay, replay: arg percent of frames are heard twice; each up to arg ms late; each again after arg
//     ms. air-ok ends these and deaf.
//   - plug, unplug: the device is on the scenario's lan; it is off it, and neither end of its link is told.
//   - become: a stopped device gets an empty disk and device arg's identity.
package scenario
