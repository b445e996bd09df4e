package holding

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// A handover is safe for checkedFor after one stocktake has been shown every body. The next begins well before then.
	checkedFor, recheckAfter = 5 * time.Second, 2 * time.Second
	// After a stocktake that found bodies lacking, the air is left to them for this many times as long as it took.
	stocktakeRest    = 3
	stocktakeRetries = 4
)

// answerer is what a device has last said of itself.
type answerer struct {
	stays         bool
	roomForCopies int
}

// stocktake asks the devices that may stay which bodies they have pinned: a batch at a time, and one device after another.
type stocktake struct {
	left, batch []store.Body // the batch loses each body that is shown
	copyOn      map[VersionID]item.DeviceID
	toAsk       []item.DeviceID // of the batch; the first is being asked
	useless     []item.DeviceID // silent, or leaving
	began       time.Duration
	whole       bool // it covers all, and has found nothing lacking so far

	token   uint64
	retries int
	sendAt  time.Duration
}

func (h *handover) step() {
	if !h.running() {
		return
	}
	if h.stocktake == nil && h.Now >= h.stocktakeAt {
		h.beginStocktake()
	}
	for h.stocktake != nil && h.Now >= h.stocktake.sendAt {
		h.ask(h.stocktake)
	}
	if h.stocktake != nil {
		h.WakeBy(h.stocktake.sendAt)
	} else {
		h.WakeBy(h.stocktakeAt)
	}
}

// beginStocktake asks about the bodies that have not been shown. Once there are none, it asks about all again.
func (h *handover) beginStocktake() {
	cargo := h.cargo()
	left := h.unshown(cargo)
	if len(left) == 0 {
		h.countedAt = h.Now
		cargo = h.cargo()
		left = cargo
	}
	h.stocktake = &stocktake{left: left, whole: len(left) == len(cargo), began: h.Now, sendAt: h.Now}
}

// ask sends the question that is due, or moves on.
func (h *handover) ask(s *stocktake) {
	switch {
	case len(s.batch) == 0 || len(s.toAsk) == 0:
		h.nextBatch(s)
	case s.retries == 0:
		s.useless = append(s.useless, s.toAsk[0])
		h.askNext(s, s.toAsk[1:])
	default:
		w := Message(opStock, s.toAsk[0], s.token)
		w.Age(h.Now-h.began, time.Millisecond)
		for _, b := range s.batch {
			h.idOf(b).Write(&w)
		}
		h.broadcast(w)
		s.retries, s.sendAt = s.retries-1, h.After(max(calmRetry/2, h.Host.Patience()))
	}
}

func (h *handover) askNext(s *stocktake, toAsk []item.DeviceID) {
	s.toAsk, s.token, s.retries, s.sendAt = toAsk, h.NewToken(), stocktakeRetries, h.Now
}

// nextBatch takes what nobody has shown of the last for lacking.
func (h *handover) nextBatch(s *stocktake) {
	for _, b := range s.batch {
		if delete(h.shown, h.idOf(b)); b.Role != store.Copy || h.isCurrentCopy(b) { // or its edit has taken its place
			h.lacking[h.idOf(b)], h.checkedUntil, s.whole = s.copyOn[h.idOf(b)], h.Now, false
		}
	}
	if len(s.left) == 0 {
		h.endStocktake(s)
		return
	}
	size := min(len(s.left), claimsPerMessage)
	s.batch, s.left, s.copyOn = slices.Clone(s.left[:size]), s.left[size:], map[VersionID]item.DeviceID{}
	var toAsk []item.DeviceID
	strangers := 0 // a few more are asked each time, for as long as a body is lacking
	for _, peer := range h.peers() {
		if stays := h.answers[peer.ID].stays; h.mayStay(peer) && !slices.Contains(s.useless, peer.ID) && (stays || strangers < Volunteers) {
			if toAsk = append(toAsk, peer.ID); !stays {
				strangers++
			}
		}
	}
	h.askNext(s, toAsk)
}

func (h *handover) endStocktake(s *stocktake) {
	switch h.stocktake = nil; {
	case s.whole:
		h.checkedUntil, h.stocktakeAt = h.Now+checkedFor, h.Now+recheckAfter
	case len(h.unshown(h.cargo())) == 0:
		h.stocktakeAt = h.Now
	default:
		h.stocktakeAt = h.Now + max(ReviewEvery, stocktakeRest*(h.Now-s.began))
		h.reviewBy(h.Now)
	}
}

func isKept(b store.Body) bool { return b.Role == store.Pinned || b.Role.SetAside() }

// hearStock shows only a body that is durably kept, and that it has read since the handover began.
// An extra counts as both pinned and a copy.
func (h *handover) hearStock(m *Heard) {
	var pinned, copies uint64
	began, stays := h.Now-m.Age(time.Millisecond), h.shelf.stays()
	for n := 0; stays && m.More() && n < claimsPerMessage; n++ {
		id := readVersionID(&m.Reader)
		b := h.shelf.Find(id)
		h.shelf.entrust(id)
		if onDisk, _ := h.Store.OnDisk(b.Index, b.Version); isKept(b) && isKept(onDisk) && h.shelf.proves(b, began) {
			if pinned |= 1 << n; h.shelf.isExtra(b) {
				copies |= 1 << n
			}
		} else if b.Version != 0 {
			copies |= 1 << n
		}
	}
	h.Store.Flush()
	if w := Message(opInStock, m.From, m.Token); m.OK() {
		WriteFlag(&w, stays)
		w.Uint(uint64(min(h.shelf.roomForCopies(), math.MaxInt32)))
		w.Fixed(pinned, 4)
		w.Fixed(copies, 4)
		m.reply(w)
	}
}

func (h *handover) hearInStock(m *Heard) {
	a := answerer{stays: ReadFlag(&m.Reader), roomForCopies: int(m.Uint(math.MaxInt32))}
	pinned, copies, s := m.Fixed(4), m.Fixed(4), h.stocktake
	if !m.OK() || !h.running() || s == nil || s.token != m.Token || len(s.toAsk) == 0 || s.toAsk[0] != m.From {
		return
	}
	if h.answers[m.From] = a; !a.stays {
		s.useless = append(s.useless, m.From)
	}
	var unshown []store.Body
	for n, b := range s.batch {
		// An extra gets no second holder, so it stands in for no backup until that has been placed there.
		if id := h.idOf(b); pinned>>n&1 != 0 && (copies>>n&1 == 0 || h.shelf.isExtra(b)) {
			h.shown[id] = m.From
			delete(h.lacking, id)
		} else if unshown = append(unshown, b); copies>>n&1 != 0 {
			s.copyOn[id] = m.From
		}
	}
	s.batch = unshown
	h.askNext(s, s.toAsk[1:])
}
