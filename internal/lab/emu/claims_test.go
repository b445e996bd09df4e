package emu

import (
	"slices"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/model/item"
)

func TestEveryKindOfHoldingReachesTheHubUnchanged(t *testing.T) {
	d := must(district.New(inLine(1, 0, 10, 20)))(t)
	keyOf := func(i int) item.Key { return item.KeyOf(d.Owner(i), d.Items[i].Name) }
	var sent, got []core.Holding
	for state := core.Serving; state <= core.PutAway; state++ {
		for n := range 12 {
			sent = append(sent, core.Holding{Key: keyOf(n % 3), Version: item.MaxVersion >> (5 * n), State: state, Pinned: n&1 != 0, Fetched: n&2 != 0})
		}
	}
	foreign := core.Holding{Key: item.KeyOf("somebody", "else"), State: core.Serving}
	c := claim{Holdings: packHoldings(d, append([]core.Holding{foreign}, sent...))}
	for i, h := range c.holdings(len(d.Items)) {
		h.Key = keyOf(i)
		got = append(got, h)
	}
	if !slices.Equal(got, sent) {
		t.Errorf("sent %v, got %v", sent, got)
	}
}
