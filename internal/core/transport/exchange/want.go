package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// wantLife is how long a want stands unless it is told again.
const wantLife = 20 * time.Second

const (
	waitUnit, lifeUnit = 50 * time.Millisecond, 250 * time.Millisecond
	// A key is cut to three bytes, unless that could mean another item too.
	shortKeyBytes = 3
	maxPieces     = 255
)

// The flags of a want. The first five say which fields it has.
const (
	hasEach = 1 << iota
	hasOnce
	hasWaiting
	hasBase
	hasMissing
	forGroup // once is gained as soon as any member has the item
	passed   // once and waiting are on behalf of others
	sourced  // the device knows where the item will come from, so nobody need pass the want on
)

// want is what one device has said that an item is worth, in reads. One that is worth nothing withdraws the last.
type want struct {
	until, deadline time.Duration
	from            item.DeviceID
	base            transfer.Base
	flags           byte
	each            air.Grade // to each member of its group that lacks the item
	once            air.Grade // if it gets the item
	waiting         air.Grade // if it does so by the deadline
	missing         uint8     // the pieces that it still needs, or 0 for all
	way             uint8     // the air that the item would still need after this device, in quarters of a good hop
	inRush          bool      // it is a plea among many, see crowd.go
	guided          bool      // it has named this device as its next hop, see guided.go
	spent           bool      // the item has since been sent within its reach
}

func (w *want) is(flag byte) bool { return w.flags&flag != 0 }

func (w *want) empty() bool { return w.each|w.once|w.waiting == 0 }

// met reports whether the device's group has the item, and so no longer needs one from outside.
func (w *want) met() bool { return w.is(sourced) && !w.is(forGroup) && w.once == 0 }

// size orders wants roughly by worth.
func (w *want) size() air.Grade { return max(w.once, w.each) }

// needs returns how many of so many pieces the device still lacks.
func (w *want) needs(pieces int) int {
	if w.missing == 0 {
		return pieces
	}
	return min(int(w.missing), pieces)
}

func (w *want) stands(now time.Duration) bool {
	return now < w.until && !w.spent && (w.each|w.once != 0 || now < w.deadline)
}

func (w *want) waits(now time.Duration) bool { return w.waiting > 0 && now < w.deadline }

// alone returns the reads that are saved if the device itself gets the item now.
func (w *want) alone(now time.Duration) float32 {
	if w.waits(now) {
		return w.once.Amount() + w.waiting.Amount()
	}
	return w.once.Amount()
}

// versionCheck tells most wants of another version from those of the catalog's. Its top bit is free.
func versionCheck(v item.Version) byte { return byte(uint64(v) * 0xd6e8feb86659fd93 >> 57) }

const longKey = 0x80

func (x *Exchange) writeWant(now time.Duration, out *wire.Writer, i store.Index, w want) {
	e := x.Store.Entry(i)
	check, keyBytes := versionCheck(e.Version), shortKeyBytes
	if _, unique := x.Store.FindPrefix(uint32(e.Key>>(64-8*shortKeyBytes)), 8*shortKeyBytes); !unique {
		check, keyBytes = check|longKey, 8
	}
	if x.Store.IsChunk(i) {
		x.writeChunk(out, i)
	} else {
		out.Byte(check)
		out.Fixed(uint64(e.Key)>>(64-8*keyBytes), keyBytes)
	}
	flagsAt := len(*out)
	out.Byte(w.flags)
	field := func(flag byte, value uint64, width int) {
		if value != 0 {
			(*out)[flagsAt] |= flag
			out.Fixed(value, width)
		}
	}
	field(hasEach, uint64(w.each), 1)
	field(hasOnce, uint64(w.once), 1)
	if w.waits(now) {
		field(hasWaiting, uint64(w.waiting)<<8|uint64(min((w.deadline-now)/waitUnit, 255)), 2)
	}
	field(hasBase, uint64(w.base), 2)
	field(hasMissing, uint64(w.missing), 1)
	if w.is(passed) {
		out.Raw([]byte{byte(max(w.until-now, 0) / lifeUnit), w.way})
	}
}

// readWant takes what writeWant appended. known is false if it is not about a version in the catalog.
func (x *Exchange) readWant(now time.Duration, r *wire.Reader) (i store.Index, w want, known bool) {
	check := r.Byte()
	if check&longKey == 0 {
		i, known = x.Store.FindPrefix(uint32(r.Fixed(shortKeyBytes)), 8*shortKeyBytes)
	} else if key := item.Key(r.Fixed(8)); key == 0 {
		i, known = x.readChunk(r)
	} else {
		i, known = x.Store.Find(key)
	}
	if known {
		prefetch.Value(x.Store.Entry(i))
		x.table.slots.Prefetch(int(i))
	}
	flags := r.Byte()
	field := func(flag byte, width int) uint64 {
		if flags&flag == 0 {
			return 0
		}
		return r.Fixed(width)
	}
	w = want{flags: flags & (forGroup | passed | sourced), until: now + wantLife}
	w.each, w.once = air.Grade(field(hasEach, 1)), air.Grade(field(hasOnce, 1))
	w.waiting, w.deadline = air.Grade(field(hasWaiting, 1)), now+time.Duration(field(hasWaiting, 1))*waitUnit
	w.base, w.missing = transfer.Base(field(hasBase, 2)), uint8(field(hasMissing, 1))
	if w.is(passed) { // it lapses with the want that it stems from, or neighbours could keep it alive between them
		w.until, w.way = now+min(time.Duration(r.Byte())*lifeUnit, wantLife), r.Byte()
	}
	if !known || !r.OK() {
		return i, w, false
	}
	e := x.Store.Entry(i)
	return i, w, e.Version != 0 && !e.Deleted && versionCheck(e.Version) == check&^longKey
}
