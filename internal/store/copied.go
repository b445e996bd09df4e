package store

import "time"

const stampNote, copiedNote = "stamp", "copied-at"

// WholeSince returns when the folder was new, or was last found to be a copy. What was saved before then may have successors that it lacks.
// stamp gives a number for a file that no copy of it has, or 0, and may be nil.
func (s *Store) WholeSince(stamp func(name string) int64) time.Duration {
	if stamp != nil {
		if is := stamp(formatName); is != 0 {
			if s.numberNote(stampNote, is) != is {
				s.setNumberNote(copiedNote, int64(s.epoch))
			}
			s.setNumberNote(stampNote, is)
		}
	}
	return min(time.Duration(s.numberNote(copiedNote, 0)), s.epoch)
}
