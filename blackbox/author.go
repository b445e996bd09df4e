package blackbox

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
)

const (
	minChangedBytes = 16 // enough that no two writes have the same body
	maxRepeats      = 3
)

// author makes the bodies of writes, and repeats writes as a careful and sometimes slow client would.
type author struct {
	*client
	stop Millis // no write is sent from here on

	drafts     sync.Mutex
	bodies     map[int][]byte // the last body sent of each item that the plan writes
	savedKey   map[int]string // the key of each item's last saved write
	savedPlace map[int]string // and its place
	open       map[int]int    // how many of each item's writes have had no verdict
}

func (a *author) play(s step) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	body := a.draft(&s, random)
	s.request.Base = a.base(&s.request)
	var first *Exchange
	settled := false
	try := func() *Exchange {
		x := s.request
		a.date(&x, first)
		a.write(&x, body)
		first, s.request.Wait = cmp.Or(first, &x), defaultWait
		a.drafts.Lock()
		defer a.drafts.Unlock()
		if x.saved() {
			a.savedKey[x.Item], a.savedPlace[x.Item] = x.Key, x.Content.Place
		}
		if !settled && (x.saved() || x.refused()) {
			settled = true
			a.open[x.Item]--
		}
		return &x
	}
	pause := func(low, high Millis) bool {
		at := a.now() + low + random.Int64N(high-low)
		if at < a.stop {
			a.sleepUntil(at)
		}
		return at < a.stop
	}
	x := try()
	for _, at := range s.repeats {
		a.sleepUntil(at)
		try()
	}
	if s.scripted || s.request.WantRefusal != 0 || s.request.Queue {
		return
	}
	for range maxRepeats {
		if open := x.unconfirmed() || x.Status == noAnswer; !open || random.IntN(4) == 0 || !pause(0, 4*second) {
			break
		}
		x = try()
	}
	if random.IntN(4) == 0 && pause(second, 40*second) {
		try()
	}
}

// date has every second write date its repeats. Half of those leave the key to the node, unless a kill may cut off
// the answer that brings it. first is nil for the first try, which says that it is one unless a condition stands in for that.
func (a *author) date(x, first *Exchange) {
	switch {
	case x.Write%2 != 0 || x.WantRefusal != 0 || x.Queue:
		x.First = first == nil && x.bare()
	case first == nil && x.Write%4 == 0 && a.staysUp(x.Device, span{a.now(), a.now() + x.Wait + answerLag}):
		x.NodeKey, x.Key = true, ""
	case first == nil:
		x.First = true
	case first.NodeKey && first.Key != "":
		x.NodeKey, x.Key = true, first.Key
	default:
		x.RepeatAfter = a.now() - first.Sent + 1 // rounded up
	}
}

// staysUp reports whether the plan has a device's process alive throughout s, from 2 s after its start.
func (a *author) staysUp(device int, s span) bool {
	up := true
	for _, f := range a.record.Faults {
		if f.Device == device && (f.Kind == "kill" && f.At <= s.to || f.Kind == "start" && f.At+faultLag <= s.from) {
			up = f.Kind == "start"
		}
	}
	return up
}

// draft completes a step's request and returns its body.
func (a *author) draft(s *step, random *rand.Rand) []byte {
	a.drafts.Lock()
	defer a.drafts.Unlock()
	x := &s.request
	x.Key = fmt.Sprintf("w%d", x.Write)
	// While an earlier write may yet be saved, no client can know which place would be kept.
	x.KeepsPlace = x.KeepsPlace && a.open[x.Item] == 0
	a.open[x.Item]++
	if s.guarded {
		x.IfMatch = a.floor(x.Client, x.Item)
	}
	size := a.record.Items[x.Item].Bytes
	switch {
	case x.Method == http.MethodDelete:
		return nil
	case x.WantRefusal == http.StatusUnprocessableEntity && a.savedKey[x.Item] != "":
		x.Key = a.savedKey[x.Item]
	case x.WantRefusal == http.StatusUnprocessableEntity, x.WantRefusal == http.StatusRequestEntityTooLarge:
		x.WantRefusal, size = http.StatusRequestEntityTooLarge, tooLargeBytes
	}
	body, changed := slices.Clone(a.bodies[x.Item]), min(max(s.changed, minChangedBytes), size)
	if len(body) != size {
		body, changed = make([]byte, size), min(size, maxBodyBytes) // no more, since other writes wait for this
	}
	x.Patch = changed < size/2
	from := random.IntN(size - changed + 1)
	for i := range changed {
		body[from+i] = byte(random.Uint32())
	}
	if x.WantRefusal == 0 {
		a.bodies[x.Item] = body
	}
	x.Content = contentOf(body, pick(random, "text/plain", "image/jpeg", "application/geo+json"), pick(random, "53.5,9.9", "-33.25,151.125"))
	if x.KeepsPlace {
		x.Content.Place = a.savedPlace[x.Item]
	} else if x.DropsPlace {
		x.Content.Place = ""
	}
	return body
}
