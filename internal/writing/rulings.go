package writing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

func rulingsNote(key item.Key) string { return fmt.Sprintf("rulings/%x", key) }

func (a *arbiter) rulings(key item.Key) history.Rulings {
	rulings := history.Rulings{}
	for r := wire.NewReader(a.Store.Note(rulingsNote(key))); r.More(); {
		o := history.Order{Earlier: holding.ReadVersion(&r), Later: holding.ReadVersion(&r)}
		rulings[o] = history.Trust(r.Byte())
	}
	return rulings
}

// setRulings keeps those of the highest versions.
func (a *arbiter) setRulings(key item.Key, rulings history.Rulings) {
	orders := slices.SortedFunc(maps.Keys(rulings), func(o, p history.Order) int {
		return cmp.Or(cmp.Compare(p.Later, o.Later), cmp.Compare(p.Earlier, o.Earlier))
	})
	var w wire.Writer
	for _, o := range orders[:min(len(orders), maxShown)] {
		holding.WriteVersion(&w, o.Earlier)
		holding.WriteVersion(&w, o.Later)
		w.Byte(byte(rulings[o]))
	}
	a.Store.SetNote(rulingsNote(key), w)
}
