package claims

import (
	"slices"
	"time"
)

// Bounds says in which owners one other catalog may have had, at various times, something that this one lacks.
// A later catalog includes an earlier one, so each bound also narrows those before it.
type Bounds []bound

type bound struct {
	at     time.Duration
	owners Owners
}

// Add takes a bound that is no older than the last.
func (bs *Bounds) Add(at time.Duration, owners Owners) {
	for i := range *bs {
		(*bs)[i].owners = (*bs)[i].owners.And(owners)
	}
	*bs = append(slices.DeleteFunc(*bs, func(b bound) bool { return b.owners.Equal(owners) || b.at < at-maxAge }), bound{at, owners})
}

// At returns the narrowest bound for a time.
func (bs Bounds) At(at time.Duration) Owners {
	if i := slices.IndexFunc(bs, func(b bound) bool { return b.at >= at }); i >= 0 {
		return bs[i].owners
	}
	return All()
}
