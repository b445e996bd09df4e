package blackbox

import (
	"fmt"
	"net/http"
	"slices"
)

const (
	defaultWait   = 5 * second
	maxBodyBytes  = 262_144 // in one piece
	tooLargeBytes = 16<<20 + 1
	notesPrefix   = "notes/"
	roamers       = 8 // clients that ask another device every time

	// Shares of a second's requests for each device, on top of harbor's.
	noteWritesPerDevice = 0.03
	chasesPerDevice     = 0.5
)

// step is one planned read, or one write with its repeats.
type step struct {
	at      Millis
	request Exchange
	seed    uint64 // for a write's bytes and its repeats
	changed int    // bytes that a write replaces
	guarded bool   // a write sends If-Match with the last version that its author saw

	scripted bool // a write is repeated at the times in repeats, whatever its answers
	repeats  []Millis
	act      func(*client) // instead of a read or a write
}

// read plans a read, mostly a plain one with the client's floor.
func (p *plan) read(at Millis, client, device, item int) *Exchange {
	x := Exchange{Kind: kindRead, Method: http.MethodGet, Client: client, Device: device, Item: item, Wait: defaultWait}
	switch p.random.IntN(25) {
	case 0, 1:
		x.NoFloor = true
	case 2:
		x.OlderOK = true
	case 3:
		x.OlderOK, x.NoFloor, x.Wait = true, true, 0
	case 4:
		x.FloorAsETag = true
	case 5:
		x.Method = http.MethodHead
	case 6:
		x.Wait = pick(p.random, 0, 300, 2*second)
	}
	p.steps = append(p.steps, step{at: at, request: x})
	return &p.steps[len(p.steps)-1].request
}

// write plans a plain write. The result is valid until the next step is planned.
func (p *plan) write(at Millis, item, changed int) *step {
	owner := p.Items[item].Owner
	s := step{at: at, seed: p.random.Uint64(), changed: changed, request: Exchange{
		Kind: kindWrite, Method: http.MethodPut, Client: owner, Device: owner, Item: item, Wait: defaultWait, Write: len(p.written) + 1,
	}}
	p.written = append(p.written, s)
	p.steps = append(p.steps, s)
	return &p.steps[len(p.steps)-1]
}

// mixedWrite plans a write that may be a deletion, hurried, conditional or one that must be refused.
func (p *plan) mixedWrite(at Millis, item, changed int) {
	s := p.write(at, item, changed)
	x := &s.request
	switch p.random.IntN(40) {
	case 0, 1, 2, 3:
		x.Method = http.MethodDelete
	case 4, 5, 6, 7:
		x.Wait = p.between(20, 400) // often ends unconfirmed
	case 8, 9, 10:
		s.guarded = true
	case 11:
		x.IfAbsent = true
	case 12:
		x.WantRefusal, x.Device = http.StatusForbidden, (x.Device+1)%len(p.Tracks)
	case 13:
		x.WantRefusal, x.IfMatch = http.StatusPreconditionFailed, 1
	case 14:
		x.WantRefusal = pick(p.random, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity)
	}
}

func (p *plan) newItem(owner int, name string, bytes int) int {
	p.Items = append(p.Items, Item{Owner: owner, Name: fmt.Sprintf("%s%d", name, len(p.Items)), Bytes: bytes})
	return len(p.Items) - 1
}

// addNotes adds small items that the run creates and keeps changing, so that versions race.
func (p *plan) addNotes() {
	var busy [][]int // fewer writes go to fewer notes, so that they race as often
	created := p.loadAt + max(15*second, min(15*second*Millis(p.stride()), p.stop-p.loadAt))
	for device := range p.Tracks {
		name := notesPrefix + pick(p.random, "plain-", "a//b/../", "Straße 7?#%2F ", "避難所/")
		note := p.newItem(device, name, int(p.between(100, 4000)))
		p.notes = append(p.notes, []int{note, p.newItem(device, notesPrefix, 200)})
		p.write(p.between(p.loadAt, created), note, maxBodyBytes)
		if device%p.stride() == 0 {
			busy = append(busy, p.notes[device])
		}
	}
	for range p.count(noteWritesPerDevice, p.paced) {
		note := pick(p.random, pick(p.random, busy...)...)
		p.mixedWrite(p.between(p.loadAt, p.stop), note, pick(p.random, 16, maxBodyBytes))
	}
	for _, bytes := range []int{0, maxBodyBytes} {
		p.write(p.between(p.loadAt, p.stop), p.newItem(p.random.IntN(len(p.Tracks)), "edge/", bytes), bytes)
	}
}

// addChasers reads what has been written, since harbor's skew alone seldom does. Half the reads come from
// a few regulars of each item, so that there are old copies to serve. They go on through the calm.
func (p *plan) addChasers() {
	devices := len(p.Tracks)
	for chase := range p.count(chasesPerDevice, devices) {
		w := pick(p.random, p.written...)
		item := w.request.Item
		at := w.at + pick(p.random, p.between(-20*second, 0), p.between(0, 3*second), p.between(0, 90*second))
		device := pick(p.random, p.random.IntN(devices), (item*7+p.random.IntN(3)*23)%devices)
		if at >= p.loadAt && at < p.AuditAt {
			x := p.read(at, -1-p.random.IntN(roamers), device, item)
			if at > p.stop || !p.isNote(item) && p.chance(0.8) || chase%p.stride() != 0 {
				x.Wait = 0 // leaves the air to harbor's reads and to repairs
			}
		}
	}
}

func (p *plan) isNote(item int) bool { return slices.Contains(p.notes[p.Items[item].Owner], item) }

// stride is the number of devices that share one paced device's rates.
func (p *plan) stride() int { return len(p.Tracks) / p.paced }

func (p *plan) count(perDeviceSecond float64, devices int) int {
	return int(perDeviceSecond * float64(devices) * float64((p.stop-p.loadAt)/second))
}
