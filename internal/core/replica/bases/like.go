package bases

import (
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
)

// Likeness means items whose exact names the asker cannot know. Only a base can still look for them.
type Likeness struct {
	Owner string // with it, the names that look like Name. Without it, any owner's that begin with that
	Name  string
}

// key is what the answer goes by. No item has it, since no owner has an empty name.
func (l Likeness) key() item.Key { return item.KeyOf("", l.Owner+"/"+l.Name) }

// SeekLike is Seek for a few such items.
func (b *Bases) SeekLike(now time.Duration, l Likeness) Finding { return b.seek(now, l.key(), &l) }

// askIfLike reports whether a key that is due is such a question's, and has sent that.
func (b *Bases) askIfLike(key item.Key) bool {
	s := b.reads.sought[key]
	if s.like != nil {
		w := b.message(opRecallLike, b.way.base, b.Holder.NewToken())
		w.String(s.like.Owner)
		w.String(s.like.Name)
		b.Holder.Send(b.way.base, w, true)
		s.askedAt = b.now
	}
	return s.like != nil
}

func (b *Bases) hearRecallLike(m *holding.Heard, reply func([]byte)) {
	if l := (Likeness{m.String(item.MaxNameBytes), m.String(item.MaxNameBytes)}); m.OK() && b.mayRecall() {
		w := b.message(opRecalled, m.From, m.Token)
		w.Fixed(uint64(l.key()), 8)
		holding.WriteFlag(&w, b.recallLike(l))
		reply(w)
	}
}

func (b *Bases) recallLike(l Likeness) (found bool) {
	items := b.Host.Like(l)
	for _, i := range items {
		b.recall(i)
	}
	return len(items) > 0
}
