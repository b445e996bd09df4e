// Package emu plays a scenario in real time, with one process for each device.
//
// A run has a hub and one or more parts. A part is one machine's share of the
// devices: it starts their processes, sends their operations over HTTP and plays
// their faults. The hub plays the air, keeps the time and writes the records.
// Part 0 lives in the hub's process, and talks to it as the others do.
//
// # Your own clients
//
// DIR/cluster.json appears, whole, once every device answers. started_unix_ms is the scenario's time 0. A restart
// changes only a device's pid.
//
//	{"started_unix_ms": 1799104000000,
//	 "devices": [{"name": "d000", "url": "http://127.0.0.1:40313", "pid": 4711, "data": "…", "part": 0}, …]}
//
// The nodes' stderr is in DIR/devices-0.log.
//
// # How a run measures
//
// Each operation leaves at its time, with its client's floor, and never waits for an earlier answer. A run is void if
// ticks or operations were over 100 ms late at the 99th percentile, or if run was interrupted, or a device ended that
// the scenario had not stopped. lab check exits 1 for it too. The report's usage is measured from outside: a process's
// CPU time over its life, its highest RssAnon in samples 5 s apart, and the kernel's count of blocks written.
//
// # Machine size
//
// The lab refuses a scenario that does not fit, unless given --force. It allows each process 1/64 of a core, and 20 MB
// plus 600 bytes an item. A run that falls further behind than a read may wait says so, and Ctrl-C then ends it at
// once, with no report. lab sim allows a device 2 MB, plus 45 bytes an item, 500 a copy and 500 a simulated second,
// and 15 to 60% for garbage. A run has at most 16,384 devices, 5,000,000 items and 14 days.
//
// # Several machines
//
// Give every machine the same binary and command, and its own --part:
//
//		cairn lab run large --out runs/large --part 3/8 --hub first-host:7441 --secret-file secret
//
//	  - Part 0 is the hub. It plays the air, keeps the time and writes the report. Only its port must be reachable, and
//	    the run dies with it. With --bare-hub it has no devices, as a run of thousands needs. Each base, which is a
//	    device with no radio and a larger budget, then gets a part and its machine's cores, if there are parts enough.
//	    The nodes then run at the lowest priority, so run nothing else on those machines.
//	  - A part that cannot start tells the hub why. Before time 0 that ends the run.
//	  - A link between two parts carries the nodes' own TLS over TCP, through the hub's port. The scenario's rate and
//	    delay come on top of the network's.
//	  - The secret keys TLS, and is needed beyond loopback: openssl rand -hex 16 > secret.
//	  - A part that is silent for 5 s counts as crashed, and the run goes on. Run its command again to rejoin, which
//	    gives its devices new URLs.
package emu
