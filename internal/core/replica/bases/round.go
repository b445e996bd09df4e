package bases

import (
	"slices"
	"time"

	"example.com/cairn/internal/storage/store"
)

// roundWindow is how many questions of a round are under way at once.
const roundWindow = 8

// round takes a list of items through questions to the mate, and repeats those that get no answer.
type round struct {
	left   []store.Index
	flying []*batch
	// claim reports false for an item that is no longer of interest.
	claim func(store.Index) (claim, bool)
	ask   func(question, func([]verdict))
	take  func(store.Index, claim, verdict)
}

type batch struct {
	items  []store.Index
	sentAt time.Duration
}

// advance reports whether all have been answered.
func (b *Bases) advance(r *round) (ended bool) {
	r.flying = slices.DeleteFunc(r.flying, func(f *batch) bool {
		lost := b.now > f.sentAt+answerWithin
		if lost {
			r.left = append(r.left, f.items...)
		}
		return lost
	})
	for len(r.left) > 0 && len(r.flying) < roundWindow {
		f, q := &batch{sentAt: b.now}, question{order: b.Book.Order().ID}
		for ; len(r.left) > 0 && len(f.items) < maxClaims; r.left = r.left[1:] {
			if c, wanted := r.claim(r.left[0]); wanted {
				f.items, q.claims = append(f.items, r.left[0]), append(q.claims, c)
			}
		}
		if len(f.items) == 0 {
			break
		}
		r.flying = append(r.flying, f)
		r.ask(q, func(verdicts []verdict) {
			if at := slices.Index(r.flying, f); at >= 0 {
				r.flying = slices.Delete(r.flying, at, at+1)
				for n, v := range verdicts {
					r.take(f.items[n], q.claims[n], v)
				}
			}
		})
	}
	return len(r.left)+len(r.flying) == 0
}
