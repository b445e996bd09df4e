package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// refusalLife spares the further pieces of an unwanted version a second look.
const refusalLife = 200 * time.Millisecond

// Hear takes one piece.
func (t *Transfers) Hear(now time.Duration, from item.DeviceID, r *wire.Reader) {
	h := readPieceHeader(r)
	h.from = from
	piece := r.Rest()
	if !r.OK() {
		return
	}
	if p := t.partialFor(now, h); p != nil {
		t.gather(now, p, h, piece)
	}
	t.Host.Aired(now, h.airing())
}

func (t *Transfers) gather(now time.Duration, p *partial, h pieceHeader, piece []byte) {
	if p.at = now; h.to == t.self || p.own {
		p.askedAt = now
	}
	p.decoder.Add(h.index, piece)
	if data := p.decoder.Blob(); data != nil {
		t.partials.drop(p)
		t.partials.refused, t.partials.refusedAt = h.shape, now
		t.complete(now, p, data)
	}
}

func (t *Transfers) partialFor(now time.Duration, h pieceHeader) *partial {
	ps := &t.partials
	if h.shape == ps.refused && now < ps.refusedAt+refusalLife && h.to != t.self {
		return nil
	}
	p := ps.find(h.shape)
	if p == nil && t.wants(h) {
		p = &partial{shape: h.shape, decoder: *erasure.NewDecoder(h.bytes, sliceBytes(h.bytes)), askedAt: wire.LongAgo}
		i, known := t.Store.Find(h.Key)
		p.own = known && t.Store.Entry(i).OwnerID == item.IDOf(t.Identity.Device)
	}
	if p == nil || !ps.enlarge(now, p, h.to == t.self || p.own) {
		ps.refused, ps.refusedAt = h.shape, now
		return nil
	}
	return p
}

func (t *Transfers) wants(h pieceHeader) bool {
	forMe := h.to == t.self
	if _, version := t.known(h.Key); h.Version < version || t.Plain && !forMe {
		return false
	}
	if h.encoding == deltaChain {
		c := t.deltas.find(h.Ref)
		return c == nil || c.size(c.steps) < h.bytes || forMe
	}
	return (forMe || !t.Passing(h.Ref)) && t.Host.Wants(h.Ref, forMe, h.Grade)
}

func (t *Transfers) complete(now time.Duration, whole *partial, data []byte) {
	if whole.encoding == deltaChain {
		packed := 0
		if i, version := t.known(whole.Key); version != 0 && version == whole.Version {
			packed = t.Store.Entry(i).PackedFile()
		}
		if c := parseChain(whole.Ref, data, packed); c != nil {
			came := *c // keeping it joins it to the steps before, but may also drop its own first ones
			if t.deltas.add(whole.Key, c); t.deltas.find(whole.Ref) == nil {
				t.giveUpDeltas(whole.Ref) // they are too large to be kept for passing on
			}
			t.applyDeltas(now, whole.Ref, c, &came)
			t.Host.DeltaArrived(now, whole.Ref)
		}
		return
	}
	if s, _ := item.Parse(data); t.verify(whole.Ref, s) {
		t.deliver(now, t.repack(s))
	}
}

// repack undoes what a sender has done for an earlier release. The version's news, if that has come, tells whether it is worth the time.
func (t *Transfers) repack(s *item.Sealed) *item.Sealed {
	if i, version := t.known(s.Key()); version == s.Version && len(s.Stored) <= t.Store.Entry(i).Stored() {
		return s
	}
	return s.Repacked()
}

// applyDeltas brings this device's older body up to date, by the first of the chains that starts at or before it.
func (t *Transfers) applyDeltas(now time.Duration, ref Ref, chains ...*chain) {
	i, version := t.known(ref.Key)
	if version == 0 {
		return
	}
	held, ok := t.Store.Held(i)
	at := slices.IndexFunc(chains, func(c *chain) bool { return c.from(BaseOf(held.Version)) != nil })
	if !ok || at < 0 {
		return
	}
	old, err := t.Store.Get(i, held.Version)
	if err != nil {
		return
	}
	if s := chains[at].apply(old); t.verify(ref, s) {
		t.deliver(now, s)
	} else {
		t.deltas.drop(ref.Key)
		t.giveUpDeltas(ref)
	}
}

func (t *Transfers) giveUpDeltas(ref Ref) {
	t.misapplied = append(t.misapplied[max(len(t.misapplied)+1-maxPartials, 0):], ref)
}

// NeedsWhole reports that deltas to a version were of no use here, as when two older ones have the same Base.
func (t *Transfers) NeedsWhole(ref Ref) bool { return slices.Contains(t.misapplied, ref) }

func (t *Transfers) verify(ref Ref, s *item.Sealed) bool {
	if s == nil || s.Version != ref.Version || s.Key() != ref.Key || t.Identity.Verify(s) != nil {
		t.Count("versions_refused", 1)
		return false
	}
	return true
}

func (t *Transfers) deliver(now time.Duration, s *item.Sealed) {
	t.partials.dropBelow(s.Key(), s.Version+1)
	t.passing.add(now, s)
	t.handOver(now, s)
}

func (t *Transfers) handOver(now time.Duration, s *item.Sealed) {
	i, version := t.known(s.Key())
	if t.Host.Arrived(now, s) && version != 0 {
		if held, _ := t.Store.Held(i); held.Version == s.Version {
			t.passing.remove(s.Key())
		}
	}
}

// Learned takes the news that a version is saved: older ones are no longer gathered, and it may be here already.
func (t *Transfers) Learned(now time.Duration, ref Ref, deleted bool) {
	t.partials.dropBelow(ref.Key, ref.Version)
	if deleted {
		t.deltas.drop(ref.Key)
		t.passing.remove(ref.Key)
		return
	}
	t.Retry(now, ref)
}

// Retry hands over a version that was heard before it was wanted, if it is still here.
func (t *Transfers) Retry(now time.Duration, ref Ref) {
	if p := t.passing.find(ref); p.sealed != nil {
		t.deliver(now, p.sealed)
	} else if c := t.deltas.find(ref); c != nil {
		t.applyDeltas(now, ref, c)
	}
}
