package stories

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/knownbug"
)

// Bug 1461.
func TestAnImportOntoAFullCardBlamesTheCard(t *testing.T) {
	t.Parallel()
	sc := crew(2, 20_000)
	far := addCrew(sc, 1, hill)[0]
	s := begin(t, sc)
	s.FillCard(far)
	s.RunFor(5 * time.Second)
	sealed, age, _ := s.Node(owner).Export(s.Clock(owner), s.Owner(note), s.Items[note].Name)
	_, err := s.Node(far).Import(s.Clock(far), sealed.Bytes, age)
	if text := fmt.Sprint(err); !strings.Contains(text, "full") || strings.Contains(text, "budget") {
		t.Errorf("it says: %v", err)
	}
}

func TestAKeepCountsAnImportedLayerByItsPackedSize(t *testing.T) {
	t.Parallel()
	var layer bytes.Buffer
	for n := 0; layer.Len() < 2*smallBudget; n++ {
		fmt.Fprintf(&layer, `{"type": "Feature", "properties": {"id": %d, "note": "not yet searched"}},`, n)
	}
	sc := crew(2, 1000)
	far := addCrew(sc, 2, hill)
	sc.Specials = []scenario.Special{{Device: far[1], CopyBudgetBytes: smallBudget}}
	s := beginUnder(t, "lru", sc)
	s.saveLarge(layer.Bytes())
	list, age, _ := s.Node(owner).Export(s.Clock(owner), s.Owner(largeItem), s.Items[largeItem].Name)
	if _, err := s.Node(far[0]).Import(s.Clock(far[0]), list.Bytes, age); err != nil { // its news goes out before any chunk is read
		t.Fatal(err)
	}
	s.RunFor(10 * time.Second)
	bug := knownbug.Always(t, 1016, "^not enough room in the copy budget")
	if _, err := s.Node(far[1]).Keep(s.Clock(far[1]), core.Selection{}); err != nil {
		bug.Error(err)
	}
}
