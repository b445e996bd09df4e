package cot

import (
	"slices"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// InFreeItem names a new word so that it is written over none that has to stay, and has none of the taken names.
// It takes its client's own item if it can, so a client has one item for a subject at a device.
func (w Word) InFreeItem(words []Word, mayGo func(Word) bool, taken []string) Word {
	first := schema.FirstEventName(w.Name)
	isFree := func(name string) bool {
		return !slices.Contains(taken, name) && !slices.ContainsFunc(words, func(old Word) bool {
			return old.Owner == w.Owner && old.Name == name && !(mayGo(old) && (!old.reachesFar() || w.reachesAsFarAs(old)))
		})
	}
	var own []string
	for _, old := range words {
		if old.Owner == w.Owner && schema.FirstEventName(old.Name) == first && old.reachesFar() && isFree(old.Name) {
			own = append(own, old.Name)
		}
	}
	if own != nil {
		return w.Named(slices.Min(own))
	}
	for number := 2; !isFree(w.Name); number++ {
		w = w.Named(schema.SpareEventName(first, number))
	}
	return w
}

// reachesFar reports whether it may replace words of its client that lie beyond a split. No other word can name those, so they would come back without it.
func (w Word) reachesFar() bool {
	return w.fate != withdrawn && (w.traces != "" || w.IsLatest() && !w.made.IsZero() && w.Kind != Track && w.Kind != Message)
}

func (w Word) reachesAsFarAs(old Word) bool {
	return w.reachesFar() && w.traces == old.traces && (w.FollowsByClocks(old) || w.made.IsZero() && old.made.IsZero())
}

// RestAside is for a word that a program writes over. If that word reaches far, it returns a deletion for a further item that does so in its place.
// The deletion has no type if it is there already, and no name if none is needed.
func (w Word) RestAside(all []Word) (name, contentType string) {
	if !w.reachesFar() {
		return "", ""
	}
	for _, other := range all {
		if other.Owner == w.Owner && other.Name != w.Name && schema.FirstEventName(other.Name) == schema.FirstEventName(w.Name) && other.reachesAsFarAs(w) {
			return other.Name, ""
		}
	}
	rest := w.InFreeItem(all, func(Word) bool { return false }, nil).Removed()
	rest.keepsID, rest.seen = false, nil // the program's word has the names
	return rest.Name, rest.Type()
}

func (w Word) sharesItemWith(other Word) bool { return w.Owner == other.Owner && w.Name == other.Name }

// Further returns copies of a new word for further items. They name the words that its writer knew of, and that its first item has no room for.
func (w Word) Further(first Word, words []Word, knew func(Word) bool, taken []string) (copies []Word) {
	after := append(slices.DeleteFunc(slices.Clone(words), first.sharesItemWith), first)
	isLeft := func(old Word) bool { return knew(old) && !old.AddsNothingTo(w) && !IsReplaced(old, after) }
	for taken = append(slices.Clone(taken), first.Name); len(copies) < len(words) && slices.ContainsFunc(after, isLeft); {
		next := w.InFreeItem(words, knew, taken)
		after = slices.DeleteFunc(after, next.sharesItemWith)
		next = next.Replacing(after, isLeft)
		after, copies, taken = append(after, next), append(copies, next), append(taken, next.Name)
	}
	return copies
}

// Outlasts reports whether a word has to stay though a program writes the next over it, since that only repeats the other side of its dispute.
func (w Word) Outlasts(next Word, all []Word) bool {
	if w.AddsNothingTo(next) || IsReplaced(w, all) {
		return false
	}
	// A program that edits its own word beside one that never comes would take a further item each time. So there only an exact copy counts.
	isClients := w.whole && w.home != ""
	return slices.ContainsFunc(all, func(old Word) bool {
		isCopy := old.Says != "" || old.id == stampID(old.Name, next, old.seen)
		return !old.sharesItemWith(w) && next.mayRepeat(old, all) && (isCopy || isClients)
	})
}

// Aside returns the name and type under which a word stays the same word in a further item of its device, and whether it is there already.
func (w Word) Aside(all []Word) (name, contentType string, isThere bool) {
	for _, old := range all {
		if old.Owner == w.Owner && old.Name != w.Name && old.id == w.id && !old.IsRemoved() {
			return old.Name, "", true
		}
	}
	moved := w.InFreeItem(all, func(Word) bool { return false }, nil)
	w.home = moved.home
	return moved.Name, w.typeElsewhere(all), false
}

// typeElsewhere is the type with which a word keeps its id in another item, and replaces what it did.
func (w Word) typeElsewhere(all []Word) (contentType string) {
	if !w.aware {
		w.seen = w.idsOf(all, w.replaces, maxTypeBytes)
	}
	for w.keepsID = true; ; w.seen = w.seen[:len(w.seen)-1] {
		if contentType = w.stamped(schema.EventTypeAt(w.At)); w.whole {
			contentType = w.Type()
		}
		if w.Revoked {
			contentType += revokedMark
		}
		if len(contentType) <= maxTypeBytes || len(w.seen) == 0 {
			return contentType
		}
	}
}

// wasCopyOf reports whether a removed word is also in another item: a further one of its device, or one that a program has put on another.
func (w Word) wasCopyOf(old Word) bool {
	mayHaveIt := (w.Owner == old.Owner || w.keepsID) && schema.FirstEventName(w.Name) == schema.FirstEventName(old.Name)
	return w.id == old.id || mayHaveIt && w.said != "" && w.said == old.Says && w.At.Equal(old.At)
}

// Outliving returns the words by which an event would still stand as it does if this one's item were deleted.
// It leaves out the other sides of a dispute, since a deletion does take one side away.
func (w Word) Outliving(all []Word, deletion Word) []Word {
	isReplaced := IsSettled(w, all)
	after := append(slices.DeleteFunc(slices.Clone(all), w.sharesItemWith), deletion)
	return slices.DeleteFunc(OnMap(after), func(left Word) bool {
		return left.Kind != Marker && left.Kind != Emergency || !isReplaced && (left.Says == "" || left.Says != w.Says)
	})
}

// RestsOfCopies returns what a removed word leaves in the further items of its device that have it too.
// Each keeps only its names, or it would replace the same event if that is put again.
func (w Word) RestsOfCopies(all []Word) (rests []Word) {
	for _, old := range all {
		if old.Owner == w.Owner && old.Name != w.Name && schema.FirstEventName(old.Name) == schema.FirstEventName(w.Name) && !old.IsRemoved() && w.aware && w.wasCopyOf(old) {
			old.keepsID = false
			rests = append(rests, old.Removed())
		}
	}
	return rests
}

// TypeAfter returns the type for the deletion of a client's word of that age. The deletion's own age would make the word look later than it is.
func TypeAfter(contentType string, age time.Duration, isMeasured bool) string {
	w := Listed("", "", contentType, 0, 0)
	if w.mark != latestMark || !w.reachesFar() {
		return contentType
	}
	if w.Waited += age; !isMeasured {
		w.mark = ""
	}
	return w.Type()
}

// TypeOfRemoved returns the type for the deletion of an item with this type and event. It names no content that a put has since replaced.
func TypeOfRemoved(contentType string, e Event) string {
	switch w := Listed("", "", contentType, 0, 0); {
	case w.whole && !w.Describes(e):
		w.Says, w.keepsID = "", false
		return w.Type()
	case w.aware && !w.whole: // a stamp lacks the content, by which a copy with other names is known
		w.keepsID = true
		if described := w.With(e).Type(); len(described) <= maxTypeBytes {
			return described
		}
	}
	return contentType
}
