package bases

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A read of an item that may be retired has a base recall it. The item is then news again, and comes like any other.

const (
	recallEvery = 700 * time.Millisecond
	// A question is repeated, and its answer believed, for soughtFor after a read has last looked.
	soughtFor = 2 * time.Second
	maxSought = 1024
)

// Finding is what a read knows of an item that may be retired.
type Finding byte

// The findings.
const (
	Unreached Finding = iota // no base can be asked
	Asked
	Absent   // there is no such item
	Recalled // its news is on the way
)

type sought struct {
	finding           Finding
	askedAt, lookedAt time.Duration
}

type reads struct {
	sought map[item.Key]*sought
	sendAt time.Duration
}

// Seek has a base asked for an item, and returns what has come of that.
func (b *Bases) Seek(now time.Duration, key item.Key) Finding {
	s := b.reads.sought[key]
	if b.now = now; s != nil && s.finding != Asked && now < s.askedAt+soughtFor {
		return s.finding
	} else if !b.inReach() || b.way.flags&whole == 0 || s == nil && len(b.reads.sought) >= maxSought {
		return Unreached
	} else if s == nil || s.finding != Asked {
		s, b.reads.sendAt = &sought{finding: Asked, askedAt: wire.LongAgo}, now
		b.reads.sought[key] = s
	}
	s.lookedAt = now
	return Asked
}

func (b *Bases) stepReads() time.Duration {
	rs := &b.reads
	if b.now < rs.sendAt {
		return rs.sendAt
	}
	maps.DeleteFunc(rs.sought, func(_ item.Key, s *sought) bool { return b.now > max(s.lookedAt, s.askedAt)+soughtFor })
	var keys wire.Writer
	for _, key := range slices.Sorted(maps.Keys(rs.sought)) {
		if s := rs.sought[key]; s.finding == Asked && b.now >= s.askedAt+recallEvery && len(keys) < 8*maxClaims {
			keys.Fixed(uint64(key), 8)
			s.askedAt = b.now
		}
	}
	if len(keys) > 0 {
		b.Holder.Send(b.way.base, append(b.message(opRecall, b.way.base, b.Holder.NewToken()), keys...), true)
	}
	if rs.sendAt = wire.Never; len(rs.sought) > 0 {
		rs.sendAt = b.now + recallEvery/4
	}
	return rs.sendAt
}

func (b *Bases) hearRecall(m *holding.Heard, reply func([]byte)) {
	if !b.Book.IsWhole() || b.Book.BehindFor(b.now) > 0 {
		return
	}
	w := b.message(opRecalled, m.From, m.Token)
	for count := 0; m.Len() >= 8 && count < maxClaims; count++ {
		key := m.Fixed(8)
		i, known := b.Store.Find(item.Key(key))
		if known = known && b.Store.Entry(i).Version > 0; known {
			b.recall(i)
		}
		w.Fixed(key, 8)
		holding.WriteFlag(&w, known)
	}
	reply(w)
}

func (b *Bases) hearRecalled(m *holding.Heard) {
	for m.More() {
		key, exists := item.Key(m.Fixed(8)), holding.ReadFlag(&m.Reader)
		if s := b.reads.sought[key]; s != nil && m.OK() {
			if s.finding, s.askedAt = Absent, b.now; exists {
				s.finding = Recalled
			}
			b.Host.Answered(key)
		}
	}
}
