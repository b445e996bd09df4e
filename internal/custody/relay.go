package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	maxRelays = 16
	// maxRoutedBytes leaves room in a frame for the longest route.
	maxRoutedBytes = wire.MaxMessageBytes - 32 - 4*(maxRelays+1)
	// Each hop is tried so often, or a long way with some loss on each would hardly ever be passed there and back.
	triesPerHop = 3
	maxHops     = 32 // that wait for their acknowledgements
)

// route carries a message between devices that are not in direct reach. It finds
// its way hop by hop, and the reply goes back the way that it came.
type route struct {
	behind []item.DeviceID // that have sent it, the first first
	ahead  []item.DeviceID // that it must pass, ending with its addressee
}

// hop is a relayed message that the next device has yet to acknowledge.
type hop struct {
	token   uint64
	message []byte
	tries   int
	sendAt  time.Duration
}

func (rt route) back() route {
	ahead := slices.Clone(rt.behind)
	slices.Reverse(ahead)
	return route{ahead: ahead}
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

func (d *device) send(to item.DeviceID, payload []byte, relayed bool) {
	if !relayed {
		d.host.Send(payload)
	} else if d.mayRelay(payload) {
		d.relay(route{ahead: []item.DeviceID{to}}, payload)
	}
}

// mayRelay reports whether a message is within the share of relays. If so it counts, with its next hop and the reply.
func (d *device) mayRelay(message []byte) bool {
	if d.host.MaySayAt(wire.OfRelays) > d.now {
		return false
	}
	d.host.Said(wire.OfRelays, 3, 3*len(message))
	return true
}

// relay sends a message one hop further, if this device knows a way.
func (d *device) relay(rt route, payload []byte) {
	next, found := d.host.Toward(rt.ahead[0], rt.behind)
	if !found || len(rt.behind) >= maxRelays || d.host.Patience() > calmRetry { // it is repeated, and would only add to a jam
		return
	}
	token := d.newToken()
	w := message(opRelay, next, token)
	writeDevices(&w, append(rt.behind, d.self))
	writeDevices(&w, rt.ahead)
	w.Bytes(payload)
	d.host.Send(w)
	d.counters["audits_relayed"]++
	if len(d.hops) < maxHops {
		d.hops = append(d.hops, &hop{token, w, 1, d.after(urgentRetry)})
		d.wakeBy(d.now)
	}
}

func (d *device) repeatHops() {
	d.hops = slices.DeleteFunc(d.hops, func(h *hop) bool {
		if d.now >= h.sendAt {
			if d.host.Patience() > urgentRetry || !d.mayRelay(h.message) { // on a busy channel it may only be waiting
				return true
			}
			d.host.Send(h.message)
			h.tries, h.sendAt = h.tries+1, d.after(urgentRetry)
		}
		d.wakeBy(h.sendAt)
		return h.tries == triesPerHop
	})
}

func (d *device) hearRelayed(m *heard) {
	d.hops = slices.DeleteFunc(d.hops, func(h *hop) bool { return h.token == m.token })
}

func (k *Keeper) hearRelay(outer *heard) {
	rt := route{behind: readDevices(&outer.Reader), ahead: readDevices(&outer.Reader)}
	payload := outer.Bytes(maxRoutedBytes)
	if !outer.OK() || len(rt.behind) == 0 || outer.to == anyone {
		return
	}
	if k.host.Send(message(opRelayed, outer.from, outer.token)); k.relayed[outer.token] {
		return
	}
	setBounded(k.relayed, outer.token, true)
	m := readHead(rt.behind[0], payload)
	m.via, m.reply = outer.from, func(reply []byte) { k.relay(rt.back(), reply) }
	switch rt.ahead = rt.ahead[slices.Index(rt.ahead, k.self)+1:]; {
	case len(rt.ahead) == 0 && m.to == k.self && m.from != k.self:
		k.hearFromAnyDistance(&m)
	case len(rt.ahead) == 0:
	case m.op != opWanted || !k.repairs.hearWanted(&m): // so a wanted body comes one hop nearer with each request
		k.relay(rt, payload)
	}
}
