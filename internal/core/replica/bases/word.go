package bases

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Word of the nearest base goes with every state, and each device notes who has told it. It is only a hint of the way.

const (
	// Word counts for wordLasts after the base has said it. A teller that has been silent for tellerLasts gives way to any other.
	wordLasts, tellerLasts = 45 * time.Second, 10 * time.Second
	maxHops                = 15
)

// What a base says of itself, the more useful the higher.
const whole, paired = 1, 2

// bereft goes beside those if neither the base nor any of its mates is whole.
const bereft = 4

type way struct {
	base, via      item.DeviceID
	hops, flags    int
	bereft         bool
	saidAt, toldAt time.Duration
}

func (b *Bases) inReach() bool { return b.now < b.way.saidAt+wordLasts }

// Toward returns the next hop to a device, if that is the base in reach.
func (b *Bases) Toward(now time.Duration, id item.DeviceID) (next item.DeviceID, found bool) {
	return b.way.via, id == b.way.base && now < b.way.toldAt+tellerLasts
}

// Word returns what a neighbour, or a far end other than 0, is to be told, or nil.
func (b *Bases) Word(now time.Duration, to item.DeviceID) []byte {
	b.now = now
	said := b.way
	if b.isBase {
		said = way{base: b.Identity.DeviceID, saidAt: now}
		if mate := b.mate(); mate != 0 && b.stays() && b.Holder.Lasts(mate) {
			said.flags |= paired
		} else if mate == 0 && b.Book.Order().Serial == 0 {
			return nil
		}
		if b.Book.IsWhole() {
			said.flags |= whole
		} else {
			said.bereft = b.mate() != 0 && !b.mayHaveWholeMate()
		}
	} else if !b.inReach() || said.hops >= maxHops || to == said.via {
		return nil
	}
	var w wire.Writer
	w.Fixed(uint64(said.base), 4)
	w.Fixed(uint64(said.via), 4)
	w.Uint(uint64(said.hops))
	if said.bereft {
		said.flags |= bereft
	}
	w.Byte(byte(said.flags))
	w.Age(now-said.saidAt, time.Second)
	return w
}

func (b *Bases) mayHaveWholeMate() bool {
	for mate := range b.Host.Mates {
		if m := b.mirrorOf(item.IDOf(mate)); m.mateIsWhole || !m.mateHasSaid {
			return true
		}
	}
	return false
}

// HearWord takes it from a far end, or over a good radio link.
func (b *Bases) HearWord(now time.Duration, from item.DeviceID, r *wire.Reader) {
	b.now = now
	base, theirVia := item.DeviceID(r.Fixed(4)), item.DeviceID(r.Fixed(4))
	told := way{base: base, via: from, hops: int(r.Uint(maxHops)) + 1, toldAt: now}
	flags := r.Byte()
	told.flags, told.bereft = int(flags&(whole|paired)), flags&bereft != 0
	told.saidAt = now - r.Age(time.Second) - time.Second // it ages at each hop, so it cannot go round for ever
	switch was := b.way; {
	case !r.OK() || theirVia == b.Identity.DeviceID || now >= told.saidAt+wordLasts:
	case b.isBase:
		if m := b.mirrors[from]; base == from && m != nil {
			m.mateIsWhole, m.mateHasSaid = told.flags&whole != 0, true
		}
		if base == from && (told.flags&whole != 0 || from == was.base) { // for its reads and writes, while it is not whole itself
			b.way = told
		}
	case from == was.via, !b.inReach(), now > was.toldAt+tellerLasts, told.saidAt > was.saidAt+tellerLasts,
		told.saidAt > was.saidAt-tellerLasts && (told.flags > was.flags || told.flags == was.flags && told.hops < was.hops):
		if !b.inReach() || told.flags > was.flags {
			b.LookAgain()
		}
		if b.way = told; told.bereft && !was.bereft { // so an owner may have the last copies
			for _, pin := range slices.Collect(b.resting) {
				b.wake(pin.Index)
			}
		}
	}
}
