package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/delta"
	"example.com/cairn/internal/erasure"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// A version that is heard on its way to its backup waits this long for the news that it is saved.
	keepEarlyFor = 10 * time.Second
	maxEarly     = 4
	// refusalLife spares the further pieces of an unwanted version a second look.
	refusalLife = 200 * time.Millisecond
)

type early struct {
	sealed *item.Sealed
	from   item.DeviceID
	at     time.Duration
}

// Hear takes one piece.
func (t *Transfers) Hear(now time.Duration, from item.DeviceID, r *wire.Reader) {
	h := readPieceHeader(r)
	h.from = from
	piece := r.Rest()
	if !r.OK() {
		return
	}
	t.noteSender(now, h)
	t.gather(now, h, piece)
}

// noteSender takes in who has the air, and with what.
func (t *Transfers) noteSender(now time.Duration, h pieceHeader) {
	t.air.heard(now, h.from, h.grade, h.carries)
	t.riding.heard(now, h.Key)
	if h.to != t.self {
		t.sending.overheard(now, t.self, h)
	}
}

func (t *Transfers) gather(now time.Duration, h pieceHeader, piece []byte) {
	p := t.partialFor(now, h)
	if p == nil {
		return
	}
	if h.to == t.self {
		p.askedAt = now
	}
	if p.from, p.at = h.from, now; p.decoder.Add(h.index, piece) {
		p.pieces.add(h.index)
	}
	if p.decoder.Missing() > 0 {
		if h.last {
			t.Host.Stalled(now, h.Ref, h.from)
		}
		return
	}
	t.partials.remove(func(other *partial) bool { return other == p })
	t.partials.refused, t.partials.refusedAt = h.shape, now
	t.complete(now, p)
}

func (t *Transfers) partialFor(now time.Duration, h pieceHeader) *partial {
	ps := &t.partials
	if h.shape == ps.refused && now < ps.refusedAt+refusalLife && h.to != t.self {
		return nil
	}
	var p *partial
	for _, known := range slices.Backward(ps.list) {
		if known.shape == h.shape {
			p = known
			break
		}
	}
	if p == nil {
		if spare := t.wantsSpare(h); spare || t.wants(h) {
			p = &partial{shape: h.shape, decoder: erasure.NewDecoder(h.bytes, PieceBytes), spare: spare, pieces: Pieces{tag: h.tag}, askedAt: wire.LongAgo}
		}
	}
	if p == nil || !ps.enlarge(now, p, h.to == t.self) {
		ps.refused, ps.refusedAt = h.shape, now
		return nil
	}
	return p
}

func (t *Transfers) wants(h pieceHeader) bool {
	if _, version := t.known(h.Key); h.Version < version {
		return false
	}
	if h.encoding == deltaChain && (!t.Plain || h.to == t.self) {
		c := t.deltas.find(h.Ref)
		return c == nil || c.size(c.steps) < h.bytes || h.to == t.self
	}
	return t.Host.Wants(h.Ref, h.from, h.to)
}

func (t *Transfers) wantsSpare(h pieceHeader) bool {
	if !h.grade.ofRepair() || h.grade.ofPrecaution() || h.encoding == deltaChain || h.to == t.self {
		return false
	}
	i, version := t.known(h.Key)
	return version != 0 && version == h.Version && t.Host.WantsSpare(i, h.bytes, h.from, h.to)
}

func (t *Transfers) complete(now time.Duration, p *partial) {
	data := p.decoder.Blob()
	if p.encoding == deltaChain {
		if c := parseChain(p.Ref, data); c != nil {
			t.deltas.add(p.Key, c)
			t.applyDeltas(now, p.Ref, c, p.from)
			t.sending.supply(now, p.Ref, nil)
			t.Host.DeltaArrived(now, p.Ref)
		}
		return
	}
	if p.encoding == compressed {
		data, _ = delta.Expand(data, maxBlobBytes)
	}
	if s, _ := item.Parse(data); t.verify(p.Ref, s) {
		if p.spare {
			t.Host.KeepSpare(s)
		}
		t.deliver(now, s, p.from)
	}
}

// applyDeltas brings this device's older body up to date, if the chain starts at or before it.
func (t *Transfers) applyDeltas(now time.Duration, ref Ref, c *chain, from item.DeviceID) {
	i, version := t.known(ref.Key)
	if version == 0 {
		return
	}
	held, ok := t.Store.Held(i)
	if !ok || c.from(BaseOf(held.Version)) == nil {
		return
	}
	old, err := t.Store.Get(i, held.Version)
	if err != nil {
		return
	}
	if s := c.apply(old); t.verify(ref, s) {
		t.deliver(now, s, from)
	} else {
		t.deltas.drop(ref.Key)
	}
}

func (t *Transfers) verify(ref Ref, s *item.Sealed) bool {
	if s == nil || s.Version != ref.Version || s.Key() != ref.Key || t.Identity.Verify(s) != nil {
		t.Count("versions_refused", 1)
		return false
	}
	return true
}

func (t *Transfers) deliver(now time.Duration, s *item.Sealed, from item.DeviceID) {
	ref := Ref{s.Key(), s.Version}
	t.partials.remove(func(p *partial) bool { return p.Key == ref.Key && p.Version <= ref.Version })
	if t.Host.Arrived(now, s, from) {
		t.sending.supply(now, ref, s)
		return
	}
	t.early = slices.DeleteFunc(t.early, func(e early) bool { return now > e.at+keepEarlyFor })
	t.early = append(t.early[max(len(t.early)+1-maxEarly, 0):], early{s, from, now})
}

// Learned takes the news that a version is saved: older ones are no longer sent, and it may be here already.
func (t *Transfers) Learned(now time.Duration, ref Ref, deleted bool) {
	t.sending.jobs = slices.DeleteFunc(t.sending.jobs, func(j *job) bool { return j.Key == ref.Key && j.Version < ref.Version })
	t.partials.remove(func(p *partial) bool { return p.Key == ref.Key && p.Version < ref.Version })
	if deleted {
		t.deltas.drop(ref.Key)
		return
	}
	t.Retry(now, ref)
}

// Retry hands over a version that was heard before it was wanted, if it is still here.
func (t *Transfers) Retry(now time.Duration, ref Ref) {
	at := slices.IndexFunc(t.early, func(e early) bool { return e.sealed.Version == ref.Version && e.sealed.Key() == ref.Key })
	if at >= 0 {
		e := t.early[at]
		t.early = slices.Delete(t.early, at, at+1)
		t.deliver(now, e.sealed, e.from)
	} else if c := t.deltas.find(ref); c != nil {
		t.applyDeltas(now, ref, c, 0)
	}
}
