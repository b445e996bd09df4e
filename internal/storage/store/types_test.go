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
