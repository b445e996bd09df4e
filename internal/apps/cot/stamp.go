package cot

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Stamp returns the type for an event that a program writes as an item, which does not say what it replaces.
// Its device says that as it takes the write, since afterwards nobody can tell which words had been there:
//
//	TYPE;saw=ID.HOME.SEEN
//
// all are the device's words on the subject. The event replaces those with an earlier time that the device could have served.
// If it only repeats a word that stands, or if it is late, so that those may have come since it was made, it replaces nothing new.
func Stamp(e Event, owner, name, contentType string, all []Word, isLate bool) string {
	w := WordOf(e, owner, "").Named(name)
	room := maxTypeBytes - len(contentType) - len(";saw=..") - 2*codeBytes
	if room < 0 {
		return contentType
	}
	isLast := w.sharesItemWith
	for _, rest := range all { // it is put again after a removal at another device, and so is no copy that has to go with that
		if !isLate && !isLast(rest) && rest.fate == removed && rest.wasCopyOf(w) && (len(w.seen)+1)*codeBytes <= room {
			w.seen = append(w.seen, rest.id)
		}
	}
	removals := slices.Clone(w.seen)
	w.seen = append(w.seen, w.idsOf(all, w.knewOfPut(all, isLate), room-len(w.seen)*codeBytes)...)
	// With those names in its id, no words can name each other.
	w.id = stampID(name, w, w.seen)
	isOverOwn := slices.ContainsFunc(all, func(old Word) bool { return isLast(old) && !IsReplaced(old, all) })
	for _, same := range all {
		if slices.ContainsFunc(removals, func(id string) bool { return !slices.Contains(same.seen, id) }) { // it has gone with one of those
			continue
		}
		if (isLast(same) || !isOverOwn) && same.aware && same.Says == w.Says && same.At.Equal(w.At) && len(same.seen)*codeBytes <= room { // it is that very word
			w.id, w.seen = same.id, same.seen
			if isLast(same) && !same.whole { // so a change of urgency leaves its type as it was
				w.traces = same.traces
			}
		}
	}
	return w.stamped(contentType)
}

// knewOfPut returns a test of which words a program's new one replaces.
func (w Word) knewOfPut(all []Word, isLate bool) func(Word) bool {
	isRepeat, isLast := slices.ContainsFunc(all, func(old Word) bool { return w.mayRepeat(old, all) }), w.sharesItemWith
	// The copies of its item's last word go with that, unless they are what keeps it.
	if last := slices.IndexFunc(all, isLast); last >= 0 && !all[last].Outlasts(w, all) {
		isLast = func(old Word) bool { return old.Owner == w.Owner && old.id == all[last].id }
	}
	had := slices.DeleteFunc(slices.Clone(all), func(old Word) bool {
		isEarlier := !old.At.IsZero() && compareTimes(w, old) > 0
		return !isLast(old) && !(isEarlier && (old.isRead && !isLate && !isRepeat || old.Says == w.Says))
	})
	return func(old Word) bool { return slices.ContainsFunc(had, old.Is) || IsReplaced(old, had) }
}

// FurtherOfStamped is Further for an event with the type that Stamp has given it.
func FurtherOfStamped(e Event, owner, name, stamped string, all []Word, isLate bool, taken []string) []Word {
	w, first := WordOf(e, owner, "").Named(name), Listed(owner, name, stamped, 0, 0).With(e)
	w.id, w.keepsID = first.id, true
	return w.Further(first, all, w.knewOfPut(all, isLate), taken)
}

func stampID(name string, w Word, seen []string) string {
	return code(name, w.Says, w.At.UnixMilli(), seen)
}

// mayRepeat reports whether a new word may only say again what stands. Nothing sends an ending anew by itself.
func (w Word) mayRepeat(old Word, all []Word) bool {
	maySayIt := old.Says == w.Says || old.Says == "" && old.aware && !old.IsRemoved()
	return maySayIt && !IsReplaced(old, all) && (w.Kind != Ending || old.At.IsZero() || !w.At.After(old.At))
}

func (w Word) stamped(contentType string) string {
	text := fmt.Sprintf("%s;saw=%s.%s.%s", contentType, w.id, w.home, strings.Join(w.seen, ""))
	if w.traces != "" {
		text += "." + w.traces
	}
	return text
}

// stampInType finds one beside a malformed parameter too, unlike package mime.
var stampInType = regexp.MustCompile(`;saw=([\w-]+)\.([\w-]+)\.([\w-]*)\.?([\w.-]*)`)

func (w Word) withStamp(contentType string) Word {
	if parts := stampInType.FindStringSubmatch(contentType); parts != nil {
		w.id, w.home, w.seen, w.aware = parts[1], parts[2], splitIDs(parts[3]), true
		w.traces = parts[4]
	}
	return w
}
