package emu

import (
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
)

// What the hub and a part say to each other. None of it is a command: a part
// takes its operations and faults from its own copy of the scenario.

// terms is what all parts of a run must agree on.
type terms struct {
	Protocol     int
	Parts        int
	BareHub      bool
	ScenarioHash string
	Policy       string
	Plain, Idle  bool
}

const protocol = 4

// hello is a part's first message.
type hello struct {
	Terms   terms
	Part    int
	Path    *pathEnd // if set, the connection is for one of the scenario's links
	GivesUp string   // if set, the part only calls to say why it cannot play
}

// welcome answers a hello.
type welcome struct {
	Refusal string
	Taken   bool   // the refusal may pass: the hub has yet to notice that the part died
	Run     string // tells this run's incident and data folders from an earlier run's
	Rejoin  bool   // the run has begun
	Played  []int  // by device, how many of the scenario's faults have been played
}

// tick is what the hub sends each part every 20 ms.
type tick struct {
	Sent       time.Duration // on the hub's clock, as are all times of the schedule
	Due        time.Duration // when the frames should have arrived; 0 if the air stood still
	Schedule   schedule
	Frames     [][]byte // each once, however many of the part's devices hear it
	Deliveries []delivery
	Floors     []floor
	Probes     []record.Op // reported holdings that the hub would like to see confirmed
	Level      bool        // the part has now been sent every floor
	Over       bool        // no operation is open, and the devices may stop
	Released   bool        // the hub has the part's last records

	air *still // if set, the frames and deliveries have yet to be filled in from it
}

// schedule places the scenario on the hub's clock. A zero time is not yet fixed.
type schedule struct {
	Planned time.Duration // when the seeded items are of age 0; once it is fixed, devices start
	Zero    time.Duration // the scenario's time 0: Planned, unless a device was slow to start
	End     time.Duration // since Zero; no operation is sent from then on
}

// delivery is one tick of one device.
type delivery struct {
	Device, Pid int
	Frames      []int32 // indexes into the tick's frames
	Left        int
	HasFix      bool
	Fix         item.Place
}

// floor says that a client has seen a version.
type floor struct {
	Client, Item int32
	Version      uint64
}

// news is what a part has gathered since its last message.
type news struct {
	Sent     time.Duration // on the hub's clock
	Events   []event
	Claims   []claim
	Answers  []answer
	Probes   []record.Op
	Played   []int // a device for each of the scenario's faults that has been played
	Late     []time.Duration
	Usage    []usage
	Bodies   []record.Body
	Groups   []group
	Notes    []string
	Failures []string // these fail the run

	StartsIn time.Duration // the disks are ready, and starting the devices should take this long
	Ready    *ready
	Done     bool
}

// event is a frame to send or, if there is none, a fault. They share a list
// because a process's frames must stay between its start and its end.
type event struct {
	Device  int
	Frame   []byte
	Purpose string
	Fault   record.Fault
	Pid     int // of a start
}

// group is whom a device names as its group when the run ends.
type group struct {
	Device  int
	Members []string
}

// answer is the outcome of the scenario's operation of this number.
type answer struct {
	Number int
	Op     record.Op
}

// ready says that a part's devices answer, and from what time it sends their operations.
type ready struct {
	From    time.Duration
	Devices []Device
}

// within reports whether all that the hub uses as an index is in range.
func (n *news) within(first, end, items int) bool {
	ok := true
	check := func(device int) { ok = ok && first <= device && device < end }
	for _, e := range n.Events {
		check(e.Device)
		ok = ok && (len(e.Frame) > 0 || int(e.Fault.Device) == e.Device)
	}
	for _, c := range n.Claims {
		check(c.Device)
	}
	for _, a := range n.Answers {
		check(int(a.Op.Device))
		ok = ok && 0 <= a.Op.Item && int(a.Op.Item) < items
	}
	for _, device := range n.Played {
		check(device)
	}
	for _, g := range n.Groups {
		check(g.Device)
	}
	for _, u := range n.Usage {
		check(u.Device)
	}
	return ok
}
