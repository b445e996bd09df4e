package cot

import (
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// InFreeItem names a new word so that it is written over none that has to stay, and has none of the taken names.
func (w Word) InFreeItem(words []Word, mayGo func(Word) bool, taken []string) Word {
	first := schema.FirstEventName(w.Name)
	for number := 2; slices.Contains(taken, w.Name) || slices.ContainsFunc(words, func(old Word) bool { return old.sharesItemWith(w) && !mayGo(old) }); number++ {
		w = w.Named(schema.SpareEventName(first, number))
	}
	return w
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
	if !w.aware {
		w.seen = w.idsOf(all, w.replaces, maxTypeBytes)
	}
	w = w.InFreeItem(all, func(Word) bool { return false }, nil)
	for w.keepsID = true; ; w.seen = w.seen[:len(w.seen)-1] {
		if contentType = w.stamped(schema.EventTypeAt(w.At)); w.whole {
			contentType = w.Type()
		}
		if len(contentType) <= maxTypeBytes || len(w.seen) == 0 {
			return w.Name, contentType, false
		}
	}
}

// wasCopyOf reports whether a removed word is also in another item: a further one of its device, or one that a program has put on another.
func (w Word) wasCopyOf(old Word) bool {
	mayHaveIt := (w.Owner == old.Owner || w.keepsID) && schema.FirstEventName(w.Name) == schema.FirstEventName(old.Name)
	return w.id == old.id || mayHaveIt && w.said != "" && w.said == old.Says && w.At.Equal(old.At)
}

// RestsOfCopies returns what a removed word leaves in the further items of its device that have it too.
// Each keeps only its names, or it would replace the same event if that is put again.
func (w Word) RestsOfCopies(all []Word) (rests []Word) {
	for _, old := range all {
		if old.Owner == w.Owner && old.Name != w.Name && schema.FirstEventName(old.Name) == w.Name && !old.IsRemoved() && w.aware && w.wasCopyOf(old) {
			old.keepsID = false
			rests = append(rests, old.Removed())
		}
	}
	return rests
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
