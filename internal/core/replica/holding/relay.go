package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	maxRelays = 16
	// maxRoutedBytes leaves room in a frame for the longest route.
	maxRoutedBytes = wire.MaxMessageBytes - 32 - 4*(maxRelays+1)
	// Each hop is tried so often, or a long way with some loss on each would hardly ever be passed there and back.
	triesPerHop = 3
	maxHops     = 32 // that wait for their acknowledgements
)

// Route carries a message between devices that are not in direct reach. It finds
// its way hop by hop, and the reply goes back the way that it came.
type Route struct {
	behind []item.DeviceID // that have sent it, the first first
	Ahead  []item.DeviceID // that it must pass, ending with its addressee
}

// hop is a relayed message that the next device has yet to acknowledge.
type hop struct {
	token   uint64
	message []byte
	tries   int
	sendAt  time.Duration
}

func (rt Route) back() Route {
	ahead := slices.Clone(rt.behind)
	slices.Reverse(ahead)
	return Route{Ahead: ahead}
}

func writeDevices(w *wire.Writer, ids []item.DeviceID) {
	w.Uint(uint64(len(ids)))
	for _, id := range ids {
		w.Fixed(uint64(id), 4)
	}
}

func readDevices(r *wire.Reader) (ids []item.DeviceID) {
	for range r.Uint(maxRelays) {
		ids = append(ids, item.DeviceID(r.Fixed(4)))
	}
	return ids
}

func (d *Device) Send(to item.DeviceID, payload []byte, relayed bool) {
	if !relayed {
		d.broadcast(payload)
	} else if d.mayRelay(payload) {
		d.Relay(Route{Ahead: []item.DeviceID{to}}, payload)
	}
}

// mayRelay reports whether a message is within the share of relays. If so it counts, with its next hop and the reply.
func (d *Device) mayRelay(message []byte) bool {
	if d.Host.MaySayAt(wire.OfRelays) > d.Now {
		return false
	}
	d.Host.Said(wire.OfRelays, 3, 3*len(message))
	return true
}

// Relay sends a message one hop further, if this device knows a way.
func (d *Device) Relay(rt Route, payload []byte) {
	next, found := d.Host.Toward(rt.Ahead[0], rt.behind)
	if !found || len(rt.behind) >= maxRelays || d.Host.Patience() > calmRetry { // it is repeated, and would only add to a jam
		return
	}
	token := d.NewToken()
	w := Message(OpRelay, next, token)
	writeDevices(&w, append(rt.behind, d.Self))
	writeDevices(&w, rt.Ahead)
	w.Bytes(payload)
	d.broadcast(w)
	d.Counters["audits_relayed"]++
	if len(d.hops) < maxHops {
		d.hops = append(d.hops, &hop{token, w, 1, d.After(UrgentRetry)})
		d.WakeBy(d.Now)
	}
}

func (d *Device) repeatHops() {
	d.hops = slices.DeleteFunc(d.hops, func(h *hop) bool {
		if d.Now >= h.sendAt {
			if d.Host.Patience() > UrgentRetry || !d.mayRelay(h.message) { // on a busy channel it may only be waiting
				return true
			}
			d.broadcast(h.message)
			h.tries, h.sendAt = h.tries+1, d.After(UrgentRetry)
		}
		d.WakeBy(h.sendAt)
		return h.tries == triesPerHop
	})
}

func (d *Device) hearRelayed(m *Heard) {
	d.hops = slices.DeleteFunc(d.hops, func(h *hop) bool { return h.token == m.Token })
}

func (h *Holder) hearRelay(outer *Heard) {
	rt := Route{behind: readDevices(&outer.Reader), Ahead: readDevices(&outer.Reader)}
	payload := outer.Bytes(maxRoutedBytes)
	if !outer.OK() || len(rt.behind) == 0 || outer.To == Anyone {
		return
	}
	if h.broadcast(Message(opRelayed, outer.From, outer.Token)); h.relayed[outer.Token] {
		return
	}
	SetBounded(h.relayed, outer.Token, true)
	m := ReadHead(rt.behind[0], payload)
	m.via, m.reply = outer.From, func(reply []byte) { h.Relay(rt.back(), reply) }
	switch rt.Ahead = rt.Ahead[slices.Index(rt.Ahead, h.Self)+1:]; {
	case len(rt.Ahead) == 0 && m.To == h.Self && m.From != h.Self:
		h.hearFromAnyDistance(&m)
	case len(rt.Ahead) == 0:
	case m.Op != OpWanted || !h.spread.hearWanted(&m): // so a wanted body comes one hop nearer with each request
		h.Relay(rt, payload)
	}
}
