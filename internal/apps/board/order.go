package board

import (
	"cmp"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
)

// closeMs is how far two ages can be off between them.
const closeMs = 4000

// order knows which of a record's words come after which. Of two words, neither may.
type order struct {
	words     []word         // the newest first, as far as their ages tell
	saw       []map[int]bool // for each, the words that it names, and those that they name
	stepsBack []bool         // for each, whether it says that there is more to do than its writer had been told
}

func newOrder(words []word) order {
	o := order{words, make([]map[int]bool, len(words)), make([]bool, len(words))}
	named := map[string][]int{}
	for i, w := range words {
		named[w.savedName], named[w.By+"/"+w.waitingName] = append(named[w.savedName], i), append(named[w.By+"/"+w.waitingName], i)
	}
	delete(named, "")
	direct := make([][]int, len(words))
	for i, w := range words {
		for _, name := range w.saw {
			direct[i] = append(direct[i], named[name]...)
			for _, j := range named[w.By+"/"+name] {
				if !o.isSurelyLater(j, i) { // or it has been said anew since, in just the same way
					direct[i] = append(direct[i], j)
				}
			}
		}
	}
	for i, w := range words {
		o.saw[i], o.stepsBack[i] = map[int]bool{}, w.over > w.rank || w.rank == 0 || slices.Contains(w.saw, sawFurther)
		isLost := func(name string) bool {
			return len(name) == len(w.name()) && named[name] == nil && named[w.By+"/"+name] == nil
		}
		if slices.ContainsFunc(w.saw, isLost) { // it may have named a word that has been mended since
			o.stepsBack[i] = o.stepsBack[i] || slices.ContainsFunc(words, func(other word) bool { return other.mended > 0 && other.rank > w.rank })
		}
		for next := slices.Clone(direct[i]); len(next) > 0; next = next[1:] {
			if j := next[0]; j != i && !o.saw[i][j] {
				o.saw[i][j], next = true, append(next, direct[j]...)
				o.stepsBack[i] = o.stepsBack[i] || words[j].rank > w.rank
			}
		}
	}
	return o
}

// below notes the steps back from the status in the record's body, which has this rank. That may have been there before any edit.
func (o order) below(own int) order {
	for i, w := range o.words {
		o.stepsBack[i] = o.stepsBack[i] || w.rank < own
	}
	return o
}

// answers reports whether the writer of word i had seen word j. Where a word does not say what its writer saw, that is all that came before it.
func (o order) answers(i, j int) bool {
	later, w := o.words[i], o.words[j]
	switch {
	case later.saw != nil || i >= j || o.saw[j][i]:
		return o.saw[i][j]
	case later.rank <= w.rank: // a wrong order hides nothing that is left to do
		return !later.AgeAtLeast || later.over >= w.rank || o.isSurelyLater(i, j)
	case w.over >= later.rank && later.over < w.rank && later.By != w.By: // it may be the very word that was corrected
		return o.isSurelyLater(i, j)
	case o.stepsBack[j]:
		return o.isLater(i, j)
	}
	// Ages that have been through the same night or courier are off alike.
	alike := later.By == w.By && (w.AgeAtLeast || w.AgeGuessed) || later.AgeGuessed && w.AgeGuessed && !later.AgeAtLeast
	return alike || o.isLater(i, j)
}

// replaces reports whether word j is no longer the last word, for the sake of word i.
// One that its writer had not seen gives way only as an earlier step on the same way: whoever is found is later evacuated.
func (o order) replaces(i, j int) bool {
	later, w := o.words[i], o.words[j]
	return o.answers(i, j) || later.rank >= w.rank && later.Status != cancelled && !o.stepsBack[j] && !o.saw[j][i] && o.wasSaidLater(i, j)
}

// wasSaidLater goes by what two writers have signed where it can, since that is the same on every device and for ever. Each device has its own ages.
func (o order) wasSaidLater(i, j int) bool {
	later, w := o.words[i], o.words[j]
	if later.about != 0 && later.about == w.about && later.By != w.By {
		return later.sinceMs > w.sinceMs && isClearlyLater(later, w, later.sinceMs-w.sinceMs)
	}
	// Ages that have come through different starts may be off by any time between them.
	isPlain := later.saw == nil || later.By == w.By || later.guess == w.guess && isClearlyLater(later, w, w.AgeMs-later.AgeMs)
	return isPlain && o.isLater(i, j) && later.AgeMs+later.mended.Milliseconds() <= w.AgeMs
}

// isClearlyLater is the margin between two writers, one of which seems to be so much later. On a device's own ages alone it would have boards differ at its edge.
// The clocks in the versions are the same for all, and they decide unless they are wrong, or a word has waited in an outbox.
func isClearlyLater(later, w word, byMs int64) bool {
	const byClocksFromMs, byAgesFromMs = 2000, 2500 // the clocks count whole seconds
	return later.first != 0 && w.first != 0 && clocksApartMs(later, w) >= byClocksFromMs || byMs > byAgesFromMs
}

func clocksApartMs(later, w word) int64 {
	return (int64(later.first>>item.VersionRandomBits) - int64(w.first>>item.VersionRandomBits)) * 1000
}

// isLater reports whether the ages show word i to be later than word j.
// Where neither is measured, the clocks that numbered their versions must bear that out.
func (o order) isLater(i, j int) bool {
	later, w := o.words[i], o.words[j]
	byClocksMs := clocksApartMs(later, w)
	clocksAgree := later.first != 0 && w.first != 0 && byClocksMs >= 0
	switch offMs := w.AgeMs - later.AgeMs - byClocksMs; {
	case i >= j, later.unsureMs > 0, w.AgeMs-w.unsureMs < later.AgeMs:
		return false
	case later.AgeAtLeast: // lower bounds from one export lack the same time
		return w.AgeAtLeast && clocksAgree && max(offMs, -offMs) <= closeMs
	case later.AgeGuessed && w.AgeGuessed: // as all are once every device has restarted, and nothing better will come
		return clocksAgree
	}
	return !later.AgeGuessed && !w.AgeGuessed
}

func (o order) isSurelyLater(i, j int) bool {
	return o.isLater(i, j) && o.words[j].AgeMs-o.words[i].AgeMs > closeMs
}

// any reports whether some word is as asked.
func (o order) any(is func(i int) bool) bool {
	for i := range o.words {
		if is(i) {
			return true
		}
	}
	return false
}

// isTakenBack reports whether somebody who had seen a word has said that its status does not hold.
func (o order) isTakenBack(j int) bool {
	return o.any(func(i int) bool { return o.words[i].over >= o.words[j].rank && o.answers(i, j) })
}

// safest returns, of the chosen words that no other of them replaces, the one that leaves most to do.
func (o order) safest(chosen func(i int) bool) (_ word, found bool) {
	var all, last []word
	for j, w := range o.words {
		if !chosen(j) {
			continue
		}
		if all = append(all, w); !o.any(func(i int) bool { return o.replaces(i, j) && chosen(i) }) {
			last = append(last, w)
		}
	}
	if len(all) == 0 {
		return word{}, false
	}
	if len(last) == 0 { // wrong ages have made a ring of them
		last = all
	}
	return slices.MinFunc(last, func(a, b word) int { return a.rank - b.rank }), true
}

// names returns what a follow-up by somebody who has seen all the words gives as saw=.
// Those that no other names come first, since the rest can be cut off. They are there in case one between is deleted.
func (o order) names(withoutBody bool) string {
	var first, rest []string
	if withoutBody {
		first = []string{sawNoBody}
	}
	for j, w := range o.words {
		if o.any(func(i int) bool { return o.saw[i][j] }) {
			rest = append(rest, w.name())
		} else {
			first = append(first, w.name())
		}
	}
	names := append(first, rest...)
	return cmp.Or(strings.Join(names[:min(len(names), mostNames)], sawSeparator), sawNothing)
}
