package tak

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/apps/cot"
)

// Of markers that knew nothing of each other, all devices show the same one, and none has a later time.
func TestDevicesAgreeInWhateverOrderItemsArrive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all records
		for _, owner := range []string{"ada", "bo", "cy"} {
			at := time.Unix(rapid.Int64Range(1e9, 1e9+4).Draw(t, "second"), 0)
			all = append(all, recordOf(newEntry(must(cot.Parse([]byte(marker("gate", owner, at)))), owner, 0)))
		}
		shown := func() []*entry {
			p := newPicture()
			for _, r := range rapid.Permutation(all).Draw(t, "order") {
				p.put(r)
			}
			return p.all()
		}
		if here, there := shown(), shown(); len(here) != 1 || len(there) != 1 || here[0] != there[0] || !here[0].word.At.Equal(all.lastTime()) {
			t.Fatalf("they show %v and %v", here, there)
		}
	})
}
