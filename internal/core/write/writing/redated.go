package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/storage/store"
)

// dating is the catalog's age of an item's highest version, which the news may correct.
type dating struct {
	at    time.Duration
	guess store.Guess
}

func (a *arbiter) datingOf(i store.Index) dating {
	return dating{a.Store.Entry(i).SavedAt, a.Store.Guess(i)}
}

// watchAge is for a fork that has just been judged.
func (a *arbiter) watchAge(d *dispute) {
	if d.judgedBy = a.datingOf(d.index); d.judgedBy.guess != store.Measured && a.forked(d.index) && !slices.Contains(a.guessed, d) {
		a.guessed = append(a.guessed, d)
	}
}

// reopenRedated has a fork judged anew once a better age has come.
func (a *arbiter) reopenRedated() {
	if a.Now < a.agesAt {
		return
	}
	a.agesAt = a.Now + holding.ReviewEvery
	a.guessed = slices.DeleteFunc(a.guessed, func(d *dispute) bool {
		changed := a.datingOf(d.index) != d.judgedBy
		if changed {
			a.reconsider(d.index)
		}
		return changed
	})
}
