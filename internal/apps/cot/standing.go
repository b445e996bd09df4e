package cot

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// Standing is the one rule for what holds of a subject. It rests on the items alone, so all devices agree.
//
// The first word stands. Any others disagree with it, and have to be shown too: no writer has seen them and replaced them.
// Of such words the safest stands, and of those the latest by its writer's clock.
func Standing(words []Word) []Word {
	open := slices.DeleteFunc(slices.Clone(words), func(w Word) bool { return IsReplaced(w, words) })
	if len(open) == 0 { // only types that were written by hand can replace each other
		open = slices.Clone(words)
	}
	slices.SortFunc(open, func(a, b Word) int { return compareTimes(b, a) })
	rest := open
	if len(open) > 0 && !open[0].aware && !open[0].IsRemoved() { // its writer could only go by the time
		rest = open[1:]
	}
	all := slices.Clone(open)
	slices.SortStableFunc(rest, func(a, b Word) int { return b.safetyAmong(all) - a.safetyAmong(all) })
	var standing []Word
	for _, w := range open {
		if !slices.ContainsFunc(standing, w.AddsNothingTo) {
			standing = append(standing, w)
		}
	}
	return standing
}

// OnMap is Standing for one who sees what is sent to anybody. A deletion for some takes away only what no other client was sent.
func OnMap(words []Word) []Word {
	endsForSome := func(w Word) bool { return w.Kind == Ending && len(w.audience()) > 0 }
	return slices.DeleteFunc(Standing(slices.DeleteFunc(slices.Clone(words), endsForSome)), func(w Word) bool {
		return slices.ContainsFunc(words, func(ending Word) bool { return endsForSome(ending) && ending.replaces(w) && ending.reachesAllOf(w) })
	})
}

// IsReplaced reports whether any of the words has replaced w.
func IsReplaced(w Word, words []Word) bool {
	return slices.ContainsFunc(words, func(other Word) bool { return other.replacesAnyCopy(w, words) })
}

// IsSettled reports whether w has been replaced for every client that it was for.
func IsSettled(w Word, words []Word) bool {
	return slices.ContainsFunc(words, func(other Word) bool {
		return other.replacesAnyCopy(w, words) && (len(other.audience()) == 0 || other.reachesAllOf(w))
	})
}

// replacesAnyCopy takes the copies that several holders have rescued for one word. Only some of those may know its age.
func (w Word) replacesAnyCopy(old Word, words []Word) bool {
	return w.replaces(old) || old.keepsID && old.fate == stored && slices.ContainsFunc(words, func(twin Word) bool {
		return twin.id == old.id && twin.home == old.home && twin.fate == stored && w.replaces(twin)
	})
}

func (w Word) replaces(old Word) bool {
	switch {
	case w.fate == withdrawn || w.sharesItemWith(old):
		return false
	case slices.Contains(w.seen, old.id) || w.replacesByTrace(old):
		return true
	case w.fate == removed && w.aware && old.fate == stored && w.wasCopyOf(old):
		return !slices.Contains(old.seen, w.id)
	case !w.aware: // an earlier release has only the time to say so. One of unknown time may be the later
		return !old.At.IsZero() && compareTimes(w, old) > 0
	case w.IsLatest() && w.home != old.home && w.dated.After(old.dated) && w.FollowsOwn(old): // a client knows what it has said itself
		return !slices.Contains(old.seen, w.id) && (w.fate == stored || w.At.After(old.At) || len(old.seen) == 0) // a removed word has lost its id
	case !w.At.After(old.At) || !old.aware:
		return false
	case old.Kind == Track: // it may have waited for its turn, where nobody could name it
		return w.Owner == old.Owner || w.Kind == Ending && w.fate == stored
	default: // each version of an item is dated after the last
		return w.home != "" && w.home == old.home
	}
}

// NamingEarlier returns the word as one that names those of its client which it replaces only by their ages, and whether there are any.
// Once all devices have been off no age is measured, and those would come back.
func (w Word) NamingEarlier(all []Word) (named Word, needed bool) {
	named = w
	named.keepsID = true // others may have named it
	for _, old := range all {
		if w.fate != stored || !w.whole || old.fate != stored || w.home == old.home || !w.RestsOnAges(old) || !w.FollowsOwn(old) || !w.replaces(old) {
			continue
		}
		longest := named
		longest.seen, longest.Waited = append(slices.Clone(named.seen), old.id), 0
		if len(longest.Type())+waitedBytes <= maxTypeBytes && !slices.Contains(named.seen, old.id) {
			named.seen, needed = longest.seen, true
		}
	}
	return named, needed
}

// Born is when it came to its device by its age, on this device's clock.
func (w Word) Born() time.Time { return w.born }

// waitedBytes is the room in a type for a wait of up to two years.
const waitedBytes = len(";l=0.") + 7

func compareTimes(a, b Word) int {
	return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name))
}

// safetyAmong puts a marker behind a deletion that may be its own feed's, or a program that connects for each event could delete nothing.
func (w Word) safetyAmong(open []Word) int {
	mayBeItsEnd := func(end Word) bool {
		return end.Kind == Ending && end.fate == stored && end.mark == latestMark && end.CameTheWayOf(w) && end.At.After(w.At)
	}
	if w.Kind == Marker && slices.ContainsFunc(open, mayBeItsEnd) {
		return -1
	}
	return strings.IndexByte(bySafety, byte(w.Kind))
}

// AddsNothingTo holds for a word that is no disagreement with a safer or later one. Tracks and receipts come from many sides at once.
func (w Word) AddsNothingTo(shown Word) bool {
	passes := func(w Word) bool { return w.Kind == Track || w.Kind == Message }
	return w.IsRemoved() || passes(w) || w.Says != "" && w.Says == shown.Says || w.Kind == Ending && (shown.Kind == Ending || passes(shown))
}

func (w Word) reachesAllOf(other Word) bool {
	reached, wanted := w.audience(), other.audience()
	return len(wanted) > 0 && !slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(reached, name) })
}

// audience is empty for a word to all. An earlier release took TAK's name for everybody for an addressee.
func (w Word) audience() []string {
	if names := schema.EventAudience(w.Name); !slices.Contains(names, url.PathEscape(everybody)) {
		return names
	}
	return nil
}
