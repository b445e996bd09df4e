package store

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// SetPartner says which other device holds a body. It takes effect whatever the disk does, since
// repairs go by it. The log follows at once, or when the disk takes writes again.
func (s *Store) SetPartner(i Index, version item.Version, partner item.DeviceID, partnerDisk uint32, since time.Duration) {
	id := bodyID{i, version}
	n := s.slotOf[id]
	if n == 0 {
		return
	}
	held, _ := s.Held(i)
	b := &s.slot(n).Body
	b.Partner, b.PartnerDisk, b.Since = partner, partnerDisk, since
	for _, c := range s.queue {
		if c.is.id() == id && !c.started {
			c.is.takePartner(b)
		}
		if slices.ContainsFunc(c.was, func(old slot) bool { return old.id() == id && old.Role.paired() }) {
			c.partnered = append(slices.DeleteFunc(c.partnered, func(old Body) bool { return old.id() == id }), *b)
		}
	}
	s.markBodyUnlogged(id)
	if s.announceChange(i, held); s.clock.now >= s.flushes.retryAt {
		s.Flush()
	}
}

// paired reports whether a body of this role has a second holder to keep track of.
func (r Role) paired() bool { return r == Pinned || r == Displaced }

func (b *Body) takePartner(from *Body) {
	b.Partner, b.PartnerDisk, b.Since = from.Partner, from.PartnerDisk, from.Since
}
