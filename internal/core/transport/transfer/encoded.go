package transfer

import (
	"time"
)

// A link over IP loses nothing, so a version crosses it in one run of bytes: the same that would be cut into pieces for the air.

// MaxEncodedBytes bounds what Encode returns.
const MaxEncodedBytes = maxBlobBytes + 1

// BaseFor returns the older version of an item that is here and can take deltas to a version, or 0.
func (t *Transfers) BaseFor(ref Ref) Base {
	if i, known := t.Store.Find(ref.Key); known && !t.NeedsWhole(ref) {
		if held, ok := t.Store.Held(i); ok && held.Version < ref.Version {
			return BaseOf(held.Version)
		}
	}
	return 0
}

// Encode returns a version for TakeEncoded, as deltas from base if it can. It returns nil if the version may not be sent.
func (t *Transfers) Encode(now time.Duration, ref Ref, base Base) []byte {
	s := t.Open(now, ref, base, true)
	if s == nil {
		return nil
	}
	return append([]byte{s.encoding}, s.data...)
}

// TakeEncoded checks a version, and hands it over like one from the air.
func (t *Transfers) TakeEncoded(now time.Duration, ref Ref, data []byte) {
	if len(data) > 1 && data[0] <= deltaChain {
		t.complete(now, &partial{shape: shape{Ref: ref, encoding: data[0]}}, data[1:])
	}
}
