package check

import "example.com/cairn/internal/lab/timeline"

// checkErased looks on the disks for bytes below a deletion that the device has held for a minute.
func (j *judge) checkErased() {
	from := j.t.End - convergeMs - j.t.Lag
	for _, b := range j.it.Files {
		d := &j.t.Device[b.Device]
		deletes := func(s timeline.Span) bool { return s.Version > b.Version && j.it.Version(s.Version).Deletion }
		if heldThroughout(j.it.SpansAfter(b.Device, from), from, j.t.End, deletes) && !j.mayBeDeletion(b.Version) &&
			!d.Halted.Touch(from, j.t.End) && !d.BadDisk.Touch(from, j.t.End) && !j.mayBeDisplaced(b.Version, j.it.Held(b.Device, from).Version) {
			j.flag(notErased, j.t.End, b.Device, "has version %d of a deleted item on its disk", b.Version)
		}
	}
}
