// Package life is the table of a body's states on one device: which event may move it
// where, and what must be durable first. It is pure, and custody changes no state without it.
package life

// State is what one device holds of one version. A set of states is their sum.
type State uint8

// The states.
const (
	Absent    State = 1 << iota
	Copy            // may go at any time
	Pending         // is not known to be on two disks, so nobody may learn of it
	Pinned          // an own item or a backup
	Displaced       // was written over unseen: it keeps two holders, and readers are told
	Replaced        // an earlier release has kept it under a write: it stays where it is, for a day

	anyState = Absent | Copy | Pending | Pinned | Displaced | Replaced
)

// Event is a reason for a body to change its state.
type Event uint8

// The events.
const (
	Sign        Event = iota // the owner has made its commit
	Unsign                   // its disk has failed to take that
	Receive                  // a neighbour has been sent the write
	Unreceive                // its disk has lost a chunk before it could say so
	Acknowledge              // that neighbour is about to say so
	Confirm                  // the owner has learned of it
	Withdraw                 // a version that the owner had forgotten has overtaken the write
	Place                    // a holder has sent it here, and it is the highest version
	PlaceBelow               // the same, and it is not
	Fetch                    // it has come for a read
	Evict                    // the copy is not wanted
	Regain                   // its owner has it back
	Reinstate                // the version that it was set aside for has not come after all
	Displace                 // it is not known to have been written over knowingly, or by a real write
	Spend                    // it has a successor, and its bytes may serve as a base
	Erase                    // the same, and they are of no use
	Release                  // its owner has enough other holders
	Shed                     // the same, and the disk is full
	Discard                  // a person has it forgotten
	Retire                   // the office has retired it, and two bases have it or a successor
)

// Side says whose body it is.
type Side uint8

// The sides.
const (
	Owner Side = 1 << iota
	Holder
	either = Owner | Holder
)

// Fact is something that is durable, or true for good. A set of facts is their sum.
type Fact uint16

// The facts. A device can look up only the first. Whoever reports an event answers for the others.
const (
	SyncedHere     Fact = 1 << iota
	syncedOnSender      // which offers it only then
	unshared            // no other device has been offered it
	unacknowledged      // its sender has not been told that it is here
	saved               // two disks have had it
	onTwoOthers         // two other disks have it, and are bound to keep it
	overtaken           // a higher version is saved that does not descend from it
	outlived            // a version that descends from it is saved
	unwanted            // a person has said so
)

type transition struct {
	by       Side
	from, to State
	first    Fact
}

var table = [...]transition{
	Sign:        {Owner, Absent, Pending, 0},
	Unsign:      {Owner, Absent | Pending, Absent, unshared},
	Receive:     {Holder, Absent | Pending, Pending, syncedOnSender},
	Unreceive:   {Holder, Pending, Absent, unacknowledged},
	Acknowledge: {Holder, Pending, Pinned, SyncedHere},
	Confirm:     {Owner, anyState, Pinned, saved},
	Withdraw:    {Owner, Pending, Absent, overtaken},
	Place:       {either, anyState, Pinned, saved},
	PlaceBelow:  {either, anyState, Displaced, saved},
	Fetch:       {Holder, Absent | Copy, Copy, saved},
	Evict:       {either, Copy, Absent, 0},
	Regain:      {Owner, anyState, Pinned, saved},
	Reinstate:   {either, Displaced | Replaced, Pinned, 0},
	Displace:    {either, Pinned, Displaced, 0},
	Spend:       {either, Pinned, Copy, outlived},
	Erase:       {either, Pinned | Displaced | Replaced, Absent, outlived},
	Release:     {Holder, Pinned, Copy, onTwoOthers},
	Shed:        {Holder, Pinned, Absent, onTwoOthers},
	Discard:     {either, Displaced | Replaced, Absent, unwanted},
	Retire:      {either, Pinned, Absent, onTwoOthers},
}

// Next returns the state to which an event moves a body, and whether it may, given the facts that do not hold.
func Next(e Event, by Side, from State, lacking Fact) (_ State, allowed bool) {
	return table[e].to, table[e].allows(by, from, lacking)
}

func (t transition) allows(by Side, from State, lacking Fact) bool {
	return t.by&by != 0 && t.from&from != 0 && t.first&lacking == 0
}
