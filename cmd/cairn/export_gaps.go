package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// newsIsOld is far beyond the time in which news crosses an island.
	newsIsOld = 2 * time.Minute
	// namedGaps is how many owners a sentence names. --json has them all.
	namedGaps = 10
)

// exportGap is what an export may lack of one owner's items.
type exportGap struct {
	Owner     string `json:"owner"`
	NotHeld   int    `json:"not_held"`   // items that are in the catalog, but not in the file
	CheckedMs int64  `json:"checked_ms"` // whatever the owner has written in this time may be in neither
}

func (g exportGap) stale() bool { return g.CheckedMs > newsIsOld.Milliseconds() }

// exportGaps gathers the gaps by owner.
type exportGaps map[string]exportGap

func (gaps exportGaps) note(owner string, notHeld bool, checkedMs int64) {
	gap, seen := gaps[owner]
	if !seen || checkedMs < gap.CheckedMs {
		gap.Owner, gap.CheckedMs = owner, checkedMs
	}
	if notHeld {
		gap.NotHeld++
	}
	gaps[owner] = gap
}

// list leaves out the owners of whom nothing is missing, and puts the worst first.
func (gaps exportGaps) list() []exportGap {
	list := slices.AppendSeq([]exportGap{}, maps.Values(gaps))
	slices.SortFunc(list, func(a, b exportGap) int {
		return cmp.Or(cmp.Compare(b.NotHeld, a.NotHeld), cmp.Compare(b.CheckedMs, a.CheckedMs), strings.Compare(a.Owner, b.Owner))
	})
	return slices.DeleteFunc(list, func(g exportGap) bool { return g.NotHeld == 0 && !g.stale() })
}

func (gaps exportGaps) sentences() (sentences []string) {
	var notHeld, stale []string
	for _, gap := range gaps.list() {
		if gap.NotHeld > 0 {
			notHeld = append(notHeld, fmt.Sprintf("%d of %s", gap.NotHeld, gap.Owner))
		}
		if gap.stale() {
			stale = append(stale, fmt.Sprintf("%s (%s)", gap.Owner, formatAge(gap.CheckedMs)))
		}
	}
	if len(notHeld) > 0 {
		sentences = append(sentences, fmt.Sprintf(`NOT in the file: items that this device does not hold, %s; "cairn keep" fetches them.`, firstFew(notHeld)))
	}
	if len(stale) > 0 {
		sentences = append(sentences, fmt.Sprintf("It may lack later items of owners of whom there has been no news for a while: %s.", firstFew(stale)))
	}
	return sentences
}

func firstFew(owners []string) string {
	if len(owners) > namedGaps {
		return fmt.Sprintf("%s and %d more (--json names all)", strings.Join(owners[:namedGaps], ", "), len(owners)-namedGaps)
	}
	return strings.Join(owners, ", ")
}
