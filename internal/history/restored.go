package history

import "example.com/cairn/internal/item"

// A restored version stands just above what it was written over. So a version that its owner did not know of goes on top
// of it if it is numbered above that, or else if it was written after the restore. Its own number plays no part.

// passesRestored reports whether r is restored, and s is numbered above all that r was written over.
func (t *tree) passesRestored(s, r Saved, rulings Rulings) bool {
	if !r.IsRestored() || t.precedesContent(s, r, rulings) {
		return false
	}
	if s.IsRestored() {
		// Of two over one version, one that only brings that back has the place of that version.
		return s.Restore.Over > r.Restore.Over || s.Restore.Over == r.Restore.Over && s.Restore.Overwrites && !r.Restore.Overwrites
	}
	return t.firstNumber(s.Version) > r.Restore.Over
}

// precedesContent reports whether r brings back what this disk, or its signer, wrote after it had forgotten s. It may have numbered that by any clock.
func (t *tree) precedesContent(s, r Saved, rulings Rulings) bool {
	content := t.firstNumber(item.SameAsOf(r.Type).Version)
	if s.rumour || !t.entries[content].Here && !r.Restore.Own || t.signedHere(s) || t.ledTo(content, s.Version) {
		return false
	}
	r.At -= r.Restore.Age
	return t.ruled(s, r, rulings) > 0 || t.byTime(s, r) < 0
}

// restoredOver reports whether r is restored, and s is the very write that it was written over.
func (t *tree) restoredOver(r, s Saved) bool {
	return r.IsRestored() && t.firstNumber(r.Restore.Over) == t.firstNumber(s.Version)
}
