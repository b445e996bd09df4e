package cot

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/device/api/schema"
)

// Bugs 1383 and 1385. Programs put a few events again and again, at devices that have any part of the news and of the bodies.
func TestAProgramsWordIsNeverGoneButForOneThatCouldHaveBeenMadeOverIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type put struct {
			listed Word
			event  Event
			knew   map[string]bool // the contents that its writer could have read, and that their writers could
		}
		items := map[string]put{}
		for number := range rapid.IntRange(1, 30).Draw(t, "puts") {
			owner, at := fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "device")), time.Unix(rapid.Int64Range(1, 3).Draw(t, "time"), 0)
			e := New("gate", "b-m-p-s-m", at)
			e.Detail("remarks").SetText(fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "text")))
			var has []Word
			knew := map[string]bool{WordOf(e, owner, "").Says: true}
			for _, other := range slices.Sorted(maps.Keys(items)) {
				switch p, part := items[other], rapid.IntRange(0, 3).Draw(t, "has"); {
				case other == owner || part > 1:
					has = append(has, p.listed.With(p.event))
					maps.Copy(knew, p.knew)
				case part == 1:
					if has = append(has, p.listed); p.listed.With(p.event).Says == WordOf(e, owner, "").Says {
						maps.Copy(knew, p.knew)
					}
				}
			}
			items[owner] = put{Listed(owner, "tak/gate", Stamp(e, owner, "tak/gate", schema.EventTypeAt(at), has, false), 100, uint64(number+1)), e, knew}

			var all []Word
			for _, p := range items {
				all = append(all, p.listed.With(p.event))
			}
			for _, w := range all {
				if !slices.ContainsFunc(all, func(over Word) bool { return !IsReplaced(over, all) && items[over.Owner].knew[w.Says] }) {
					t.Fatalf("%+v is gone among %+v", w, all)
				}
			}
		}
	})
}

// Bug 1406. The device holds the one word of a dispute, and has only news of the other.
func TestAPutThatMayRepeatAWordWhichHasNotComeSettlesNoDispute(t *testing.T) {
	put := func(owner, text string, at int64, has ...Word) (listed, read Word) {
		e := New("house", "b-m-p-s-m", time.Unix(at, 0))
		e.Detail("remarks").SetText(text)
		listed = Listed(owner, "tak/house", Stamp(e, owner, "tak/house", schema.EventType, has, false), 100, 1)
		return listed, listed.With(e)
	}
	_, gas := put("bo", "GAS", 1)
	news, _ := put("ada", "CLEAR", 2)
	if _, again := put("cy", "CLEAR", 2, gas, news); again.replaces(gas) {
		t.Error("it has replaced the warning")
	}
}
