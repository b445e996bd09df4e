package bases

import (
	"cmp"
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
	// Further reads than maxSought wait for a place. Each step asks about messagesAtOnce times maxClaims of them.
	maxSought, messagesAtOnce = 4096, 4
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
	finding                    Finding
	beganAt, askedAt, lookedAt time.Duration
	like                       *Likeness // nil if the key is an item's
}

type reads struct {
	sought             map[item.Key]*sought
	sendAt, answeredAt time.Duration
}

// Seek has a base asked for an item, and returns what has come of that.
func (b *Bases) Seek(now time.Duration, key item.Key) Finding { return b.seek(now, key, nil) }

func (b *Bases) seek(now time.Duration, key item.Key, like *Likeness) Finding {
	s := b.reads.sought[key]
	if b.now = now; s != nil && s.finding != Asked && now < s.askedAt+soughtFor {
		return s.finding
	} else if !b.inReach() || b.way.flags&whole == 0 {
		return Unreached
	} else if s == nil && len(b.reads.sought) >= maxSought {
		return Asked
	} else if s == nil || s.finding != Asked {
		s, b.reads.sendAt = &sought{finding: Asked, beganAt: now, askedAt: wire.LongAgo, like: like}, now
		b.reads.sought[key] = s
	}
	s.lookedAt = now
	return Asked
}

// IsBusy reports whether a read that has had no answer has only waited for its turn. Otherwise the base seems to have gone.
func (b *Bases) IsBusy(key item.Key) bool {
	s := b.reads.sought[key]
	return s == nil || s.askedAt == wire.LongAgo || b.reads.answeredAt > s.beganAt
}

func (b *Bases) stepReads() time.Duration {
	rs := &b.reads
	if b.now < rs.sendAt {
		return rs.sendAt
	}
	maps.DeleteFunc(rs.sought, func(_ item.Key, s *sought) bool { return b.now > max(s.lookedAt, s.askedAt)+soughtFor })
	var due []item.Key
	for key, s := range rs.sought {
		if s.finding == Asked && b.now >= s.askedAt+recallEvery {
			due = append(due, key)
		}
	}
	slices.SortFunc(due, func(p, q item.Key) int {
		return cmp.Or(cmp.Compare(rs.sought[p].askedAt, rs.sought[q].askedAt), cmp.Compare(p, q))
	})
	due = slices.DeleteFunc(due[:min(len(due), messagesAtOnce*maxClaims)], b.askIfLike)
	for keys := range slices.Chunk(due, maxClaims) {
		w := b.message(opRecall, b.way.base, b.Holder.NewToken())
		for _, key := range keys {
			w.Fixed(uint64(key), 8)
			rs.sought[key].askedAt = b.now
		}
		b.Holder.Send(b.way.base, w, true)
	}
	if rs.sendAt = wire.Never; len(rs.sought) > 0 {
		rs.sendAt = b.now + recallEvery/4
	}
	return rs.sendAt
}

func (b *Bases) mayRecall() bool { return b.Book.IsWhole() && b.Book.BehindFor(b.now) == 0 }

func (b *Bases) hearRecall(m *holding.Heard, reply func([]byte)) {
	if !b.mayRecall() {
		return
	}
	w := b.message(opRecalled, m.From, m.Token)
	for count := 0; m.Len() >= 8 && count < maxClaims; count++ {
		key := m.Fixed(8)
		i, known := b.Store.Find(item.Key(key))
		if known = known && b.Store.Entry(i).Version > 0; known {
			if mark := item.PackageMark(b.Store.Name(i)); mark != "" { // which an order of release 8 may have retired
				b.recallLike(Likeness{Name: mark})
			}
			b.recall(i)
		}
		w.Fixed(key, 8)
		holding.WriteFlag(&w, known)
	}
	reply(w)
}

func (b *Bases) hearRecalled(m *holding.Heard) {
	for b.reads.answeredAt = b.now; m.More(); {
		key, exists := item.Key(m.Fixed(8)), holding.ReadFlag(&m.Reader)
		if s := b.reads.sought[key]; s != nil && m.OK() {
			if s.finding, s.askedAt = Absent, b.now; exists {
				s.finding = Recalled
			}
			b.Host.Answered(key)
		}
	}
}
