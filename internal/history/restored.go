package history

// A restored version stands just above what it was written over. So a version that its owner did not know of goes on top
// of it if it is numbered above that, or else if it was written after the restore. Its own number and age play no part.

// passesRestored reports whether r is restored, and s is numbered above all that r was written over.
func (t *tree) passesRestored(s, r Saved) bool {
	if s.IsRestored() {
		// Of two over one version, one that only brings that back has the place of that version.
		return r.IsRestored() && (s.Restore.Over > r.Restore.Over || s.Restore.Over == r.Restore.Over && s.Restore.Overwrites && !r.Restore.Overwrites)
	}
	return r.IsRestored() && t.firstNumber(s.Version) > r.Restore.Over
}

// restoredOver reports whether r is restored, and s is the very write that it was written over.
func (t *tree) restoredOver(r, s Saved) bool {
	return r.IsRestored() && t.firstNumber(r.Restore.Over) == t.firstNumber(s.Version)
}
