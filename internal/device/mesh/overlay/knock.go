package overlay

import (
	"cmp"
	"time"
)

// knockTimes fit into one try of an address. A chooser that all knock at together has no room for every welcome.
const knockTimes = 5

// awaited is the device to be knocked at next, or again.
type awaited struct {
	contact
	knocks int
}

// knock asks a device who it is, now or when a turn comes.
func (o *Overlay) knock(at contact) {
	// The lowest may never answer, so the one that has waited longest for a try goes first.
	lastTry := func(c contact) time.Duration { return o.uses[o.self.Toward(c.Address)].keptUntil }
	if other := o.awaited.contact; other == (contact{}) || cmp.Or(cmp.Compare(lastTry(at), lastTry(other)), cmp.Compare(at.id, other.id)) < 0 {
		o.awaited = awaited{contact: at}
	}
	o.knockNow(at)
}

func (o *Overlay) knockNow(at contact) {
	to := o.self.Toward(at.Address)
	if _, lately := o.knocked[to]; !lately && len(o.knocked) < maxKnocks && o.ask(talk, at.Address, message{kind: knock}) {
		if o.knocked[to] = o.now; at == o.awaited.contact {
			o.awaited.knocks++
		}
	}
}

// knockAgain goes on with a better chooser. A worse one is told of this device only once.
func (o *Overlay) knockAgain() {
	a := o.awaited
	if a.contact != (contact{}) && (o.prefers(a.contact) && a.knocks < knockTimes || o.invites() && a.knocks == 0) {
		o.knockNow(a.contact)
	} else {
		o.awaited = awaited{}
	}
}
