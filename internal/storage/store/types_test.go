package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestTheCatalogKeepsOnlyTheTypesThatItsItemsHave(t *testing.T) { // bug 1622
	const items = 50
	c, random := newCatalog(), rand.New(rand.NewPCG(1, 2))
	var template catalog
	var want, wantOfTemplate [items]string
	for step := range 100_000 {
		i := min(step, items)
		if i == items {
			i = random.IntN(items)
		}
		want[i] = []string{"", "text/plain", fmt.Sprint("application/x-track;t=", step), want[random.IntN(items)]}[random.IntN(4)]
		if _, err := c.Learn(Listing{Owner: "ada", Name: fmt.Sprint(i), Type: want[i], Version: item.Version(step + 1), Size: 1}); err != nil {
			t.Fatal(err)
		}
		if step == 1000 {
			template, wantOfTemplate, c = c, want, c.fork()
		}
		for i := range Index(min(step+1, items)) {
			if c.Type(i) != want[i] {
				t.Fatalf("at step %d, item %d has the type %q, and not %q", step, i, c.Type(i), want[i])
			}
		}
	}
	for i := range Index(items) {
		if template.Type(i) != wantOfTemplate[i] {
			t.Errorf("a fork has changed a template's type to %q", template.Type(i))
		}
	}
	if kept := len(c.types.strings); kept > items+1 || len(c.types.numbers) > kept {
		t.Errorf("%d items keep %d types", items, kept)
	}
}

func TestAnItemKeepsItsTypeThroughAFullTableARewriteAndARestart(t *testing.T) {
	const items = 70_000 // more than the table numbers
	d, random := newDisk(1), rand.New(rand.NewPCG(3, 4))
	s, want, version := open(t, d), make([]string, items), item.Version(0)
	retype := func(n int, kind string) {
		version++
		must(s.Learn(Listing{Owner: "other", Name: fmt.Sprint(n), Type: kind, Version: version}))
		want[n] = kind
	}
	for n := range items {
		retype(n, fmt.Sprint("text/plain; about=", n))
	}
	for _, rewrites := range []bool{false, true} {
		if len(s.rareTypes) == 0 {
			t.Fatal("the table has room for all, so this shows nothing")
		}
		for range 3000 {
			retype(random.IntN(items), []string{"", want[random.IntN(items)], fmt.Sprint("text/csv; about=", version)}[random.IntN(3)])
		}
		before := s
		s.compactDue = s.compactDue || rewrites
		ok(t, s.Close())
		s = open(t, d)
		for i := range Index(items) {
			if j, _ := s.Find(before.Entry(i).Key); before.Type(i) != want[i] || s.Type(j) != want[i] {
				t.Fatalf("%q is listed as %q, and after a restart as %q", want[i], before.Type(i), s.Type(j))
			}
		}
	}
}
