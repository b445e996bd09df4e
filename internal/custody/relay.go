package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const maxRelays = 16

// route carries an audit or a plea between devices that are not in direct reach. A claim
// finds its way hop by hop, and its verdicts go back the way that it came.
type route struct {
	behind []item.DeviceID // that have sent it, the first first
	ahead  []item.DeviceID // that it must pass, ending with its addressee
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

// relay sends a message one hop further, if this device knows a way.
func (k *Keeper) relay(rt route, payload []byte) {
	next, found := k.host.Toward(rt.ahead[0], rt.behind)
	if !found || len(rt.behind) >= maxRelays {
		return
	}
	w := message(opRelay, next, 0)
	writeDevices(&w, append(rt.behind, k.self))
	writeDevices(&w, rt.ahead)
	w.Bytes(payload)
	k.host.Send(w)
	k.counters["audits_relayed"]++
}

func (k *Keeper) hearRelay(now time.Duration, r *wire.Reader) {
	rt := route{behind: readDevices(r), ahead: readDevices(r)}
	payload := r.Bytes(maxClaimBytes)
	if !r.OK() || len(rt.behind) == 0 {
		return
	}
	if rt.ahead = rt.ahead[slices.Index(rt.ahead, k.self)+1:]; len(rt.ahead) > 0 {
		k.relay(rt, payload)
		return
	}
	inner, from := wire.NewReader(payload), rt.behind[0]
	switch kind, to, token := readHead(&inner); {
	case to != k.self || from == k.self:
	case kind == opClaim:
		if verdicts, ok := k.hearClaim(now, from, token, true, &inner); ok {
			k.relay(rt.back(), verdicts)
		}
	case kind == opProof:
		if verdicts, ok := k.hearProof(now, from, token, &inner); ok {
			k.relay(rt.back(), verdicts)
		}
	case kind == opVerdict:
		k.hearVerdict(now, from, token, &inner)
	case kind == opCrowded:
		setBounded(k.crampedAfar, from, now+shunFull)
		k.hearCrowded(now, from, &inner)
	}
}
