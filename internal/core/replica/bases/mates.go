package bases

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A base gives up a mate that is revoked or has long been away, as any holder does its partner.

// mateNote has the lastMate, so that a restart neither hides its revocation nor begins the wait for it anew.
const mateNote = "retire/mate"

// lastMate is the base that was last linked.
type lastMate struct {
	name     string
	key      [32]byte      // a spare with its name has another
	linkedAt time.Duration // as if this base had run ever since
	away     time.Duration // in whole minutes, as noted
	givenUp  bool
}

func loadLastMate(s *store.Store, now time.Duration) (m lastMate) {
	r := wire.NewReader(s.Note(mateNote))
	m.name = r.String(item.MaxNameBytes)
	copy(m.key[:], r.Raw(len(m.key)))
	m.away = r.Age(time.Minute)
	m.linkedAt = now - m.away
	return m
}

func (b *Bases) stepMates() {
	m := b.lastMate
	for mate, session := range b.Host.Mates {
		b.stepMirror(mate, session)
	}
	if name, _ := b.firstMate(); name != "" {
		m = lastMate{name: name, key: b.Host.KeyOfMate(item.IDOf(name)), linkedAt: b.now}
	}
	m.away = min(b.now-m.linkedAt, holding.PresumedLost).Truncate(time.Minute)
	if was := b.lastMate; m.name != "" && (m.key != was.key || m.away != was.away) {
		var w wire.Writer
		w.String(m.name)
		w.Raw(m.key[:])
		w.Age(m.away, time.Minute)
		_ = b.Store.SetNote(mateNote, w) // it is short
	}
	if !m.givenUp && (m.away >= holding.PresumedLost || m.name != "" && b.Host.Revokes(m.name, m.key)) {
		m.givenUp = true
		for _, pin := range slices.Collect(b.resting) {
			b.wakeNews(pin.Index)
		}
	}
	b.lastMate = m
}

// resting yields the pins that are at rest.
func (b *Bases) resting(yield func(store.Body) bool) {
	for pin := range b.Store.Bodies() {
		if b.Holder.Shelf.AtBases(pin) && !yield(pin) {
			return
		}
	}
}

// rest reports whether an item's current version is now pinned for the bases.
func (b *Bases) rest(i store.Index) bool {
	rests := b.Holder.Rest(i)
	if rests {
		b.woken.Put(int(i), false)
	}
	return rests
}

// wake has a pin at rest repaired like any other, until a mate shows that it keeps it again.
func (b *Bases) wake(i store.Index) {
	if b.Holder.Wake(i) {
		b.woken.Put(int(i), true)
	}
}

// wakeNews leaves what is retired at rest, since the office has ordered the handhelds to drop that.
func (b *Bases) wakeNews(i store.Index) {
	if b.Store.IsNews(i) {
		b.wake(i)
	}
}
