package transfer

import (
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A sum is the XOR of one piece each of several current versions: the one that
// is being sent, and its riders. Whoever holds all but one gets a piece of that one.
// Their tags, lengths and a byte of each one's number are summed too, so that the header is no longer than a piece's.

const (
	// MaxRiders is how many versions can be added to the one that is being sent.
	MaxRiders = 2
	// A sum's flags have a bit for each version that is ending, and then the number of riders.
	ridersShift = 1 + MaxRiders
	// The flags share 7 bytes with the sums of the numbers, tags and lengths.
	tagShift     = 19 // which holds maxBlobBytes
	numbersShift = tagShift + 24
	flagsShift   = numbersShift + 8
	// The blobs that sums are made or solved with are kept for loadedFor, up to this many and this much.
	maxLoaded, maxLoadedBytes = 8, (1 + MaxRiders) * maxBlobBytes
	loadedFor                 = time.Second
)

// term is one version's part in a sum.
type term struct {
	pieceHeader
	item  store.Index
	known bool
}

// sum is being made or solved.
type sum struct {
	shape         uint64
	data, scratch []byte
}

// add adds a blob's piece. Adding it again takes it out.
func (s *sum) add(b blob, index int) {
	s.shape ^= b.summand()
	s.scratch = erasure.Piece(s.scratch[:0], b.data, sliceBytes(len(b.data)), index)
	s.data = append(s.data, make([]byte, max(len(s.scratch)-len(s.data), 0))...)
	subtle.XORBytes(s.data, s.data, s.scratch)
}

// summand is a blob's part in a sum's shape.
func (b blob) summand() uint64 { return uint64(b.tag)<<tagShift | uint64(b.bytes) }

func shortKey(key item.Key) uint32 { return uint32(key >> 32) }

// Summable reports whether the short key in a sum can only mean this item.
func (t *Transfers) Summable(key item.Key) bool {
	_, unique := t.Store.FindPrefix(shortKey(key), 32)
	return unique
}

// writeSum appends the sum of a stream's piece and the next of each rider.
func (t *Transfers) writeSum(w *wire.Writer, h pieceHeader, main blob, riders []*Stream) {
	s, terms := &t.sum, append(make([]pieceHeader, 0, 1+MaxRiders), h)
	s.shape, s.data = 0, s.data[:0]
	s.add(main, h.index)
	for _, rider := range riders {
		terms = append(terms, rider.advance())
		s.add(rider.blob, terms[len(terms)-1].index)
	}
	flags, numbers := byte(len(terms)-1)<<ridersShift, byte(0)
	for at, m := range terms {
		if numbers ^= byte(BaseOf(m.Version)); m.Ending {
			flags |= 1 << at
		}
	}
	w.Raw([]byte{byte(h.Grade), byte(h.Next), byte(h.tag)})
	w.Fixed(uint64(h.to), 2)
	w.Fixed(uint64(flags)<<flagsShift|uint64(numbers)<<numbersShift|s.shape, 7)
	for _, m := range terms {
		w.Fixed(uint64(shortKey(m.Key)), 4)
		w.Fixed(uint64(m.index), 2)
	}
	w.Raw(s.data)
}

// HearSum takes one sum. It takes each version to be the catalog's: if the sender meant another, the numbers or the signature show it.
func (t *Transfers) HearSum(now time.Duration, from item.DeviceID, r *wire.Reader) {
	label, check := air.Label{Grade: air.Grade(r.Byte()), Next: air.Grade(r.Byte())}, r.Byte()
	to, sums := address(r.Fixed(2)), r.Fixed(7)
	flags, numbers, shapes, allKnown := byte(sums>>flagsShift), byte(sums>>numbersShift), sums&(1<<numbersShift-1), true
	if flags>>ridersShift > MaxRiders {
		return
	}
	var all [1 + MaxRiders]term
	terms := all[:1+flags>>ridersShift]
	for at := range terms {
		m := &terms[at]
		if m.item, m.known = t.Store.FindPrefix(uint32(r.Fixed(4)), 32); m.known {
			prefetch.Value(t.Store.Entry(m.item))
		}
		m.from, m.index, m.Ending = from, int(r.Fixed(2)), flags>>at&1 != 0
	}
	prefetch.Slice(t.passing)
	prefetch.Slice(t.loaded)
	for at := range terms {
		m := &terms[at]
		if m.known {
			m.Ref = Ref{t.Store.Entry(m.item).Key, t.Store.Entry(m.item).Version}
		}
		numbers, allKnown = numbers^byte(BaseOf(m.Version)), allKnown && m.known
	}
	data := r.Rest()
	if !r.OK() {
		return
	}
	if allKnown && numbers != 0 { // news has reached only one of the two, and an old version's pieces must not pass for the new one's
		for at := range terms {
			terms[at].Ref, terms[at].known = Ref{}, false
		}
	}
	terms[0].to, terms[0].Grade, terms[0].Next = to, label.Grade, label.Next
	solved := t.solve(now, terms, shapes, check, data)
	for at, m := range terms {
		a := m.airing()
		a.Rider = at > 0
		if t.Host.Aired(now, a); !solved && to == t.self && a.Rider && m.known {
			t.Host.Unsolved(m.item)
		}
	}
}

// solve gathers the piece of the one version that this device lacks, if it wants it.
// It returns false if the device lacks more, or has other bytes of the rest than the sender.
func (t *Transfers) solve(now time.Duration, terms []term, shapes uint64, check byte, data []byte) bool {
	lacks := func(m term) bool {
		if !m.known {
			return true
		}
		body, held := t.Store.Held(m.item)
		return (!held || body.Version != m.Version) && !t.Passing(m.Ref)
	}
	lacked := slices.IndexFunc(terms, lacks)
	if lacked < 0 {
		return true
	}
	if !terms[lacked].known || slices.ContainsFunc(terms[lacked+1:], lacks) {
		return false
	}
	h, s := terms[lacked].pieceHeader, &t.sum
	if !t.wants(h) {
		return true
	}
	var blobs [1 + MaxRiders]blob
	for at, m := range terms {
		if at == lacked {
			continue
		}
		b, ok := t.loadBlob(now, m.Ref)
		if !ok || at == 0 && byte(b.tag) != check {
			return false
		}
		blobs[at], shapes = b, shapes^b.summand()
	}
	h.tag, h.bytes = uint32(shapes>>tagShift), int(shapes&(1<<tagShift-1))
	if lacked == 0 && byte(h.tag) != check || h.bytes == 0 || h.bytes > maxBlobBytes {
		return false
	}
	p := t.partialFor(now, h)
	if p == nil {
		return true
	}
	s.data = append(s.data[:0], data...)
	for at, m := range terms {
		if at != lacked {
			s.add(blobs[at], m.index)
		}
	}
	t.gather(now, p, h, s.data[:min(len(s.data), erasure.Size(h.bytes, sliceBytes(h.bytes), h.index))])
	return true
}

type loaded struct {
	blob
	at        time.Duration
	mayBeText bool
}

// unload frees the blobs that have not been used lately.
func (t *Transfers) unload(now time.Duration) {
	t.loaded = slices.DeleteFunc(t.loaded, func(l loaded) bool { return now > l.at+loadedFor })
}

// loadBlob returns a version as it goes on the air, if it is here.
func (t *Transfers) loadBlob(now time.Duration, ref Ref) (blob, bool) {
	mayBeText := t.Host.AllUnpackText(now)
	for at := range t.loaded {
		if l := &t.loaded[at]; l.Ref == ref && l.mayBeText == mayBeText {
			l.at = now
			return l.blob, true
		}
	}
	s := t.load(ref)
	if s == nil {
		return blob{}, false
	}
	if s.PackedBytes() == 0 || !mayBeText { // an earlier release may have stored it unpacked, and zstd is quick to try
		s = s.WithoutTextForm()
	}
	b := newBlob(ref, whole, s.Bytes)
	slices.SortStableFunc(t.loaded, func(a, b loaded) int { return cmp.Compare(b.at, a.at) })
	count, bytes := 1, b.bytes
	t.loaded = append(slices.DeleteFunc(t.loaded, func(l loaded) bool {
		count, bytes = count+1, bytes+l.bytes
		return count > maxLoaded || bytes > maxLoadedBytes
	}), loaded{b, now, mayBeText})
	return b, true
}
