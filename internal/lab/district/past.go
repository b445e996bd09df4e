package district

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Past is what the lab must know of earlier runs to go on from their disks: the checker needs their writes, and clients the bodies that those left.
type Past struct {
	District [sha256.Size]byte
	Elapsed  time.Duration
	Writes   []record.Op // with times that count from the end
	Edits    []Edit
}

// Edit is a client's change of an item.
type Edit struct{ Item, Bytes int }

// fingerprint covers all that keys and first bodies depend on.
func (d *District) fingerprint() [sha256.Size]byte {
	text := fmt.Append(nil, d.Seed, max(d.Packs, 1), d.names)
	for _, it := range d.Items {
		text = fmt.Appendln(text, it.Owner, it.Name, it.Bytes, it.Exists, it.Edited)
	}
	return sha256.Sum256(text)
}

// CanGoOn returns an error if the checker could not follow this scenario across the end of a run.
func (d *District) CanGoOn() error {
	for _, f := range d.Faults {
		if f.Kind == scenario.Skew || f.Kind == scenario.Become || f.Kind == scenario.BeenOff {
			return fmt.Errorf("disks cannot be saved or started from in a scenario with the fault %s", f.Kind)
		}
	}
	return nil
}

// Resume has the clients go on from a past.
func (c *Clients) Resume(past Past) error {
	d := c.editor.district
	if past.District != d.fingerprint() || slices.ContainsFunc(past.Edits, func(e Edit) bool { return e.Item < 0 || e.Item >= len(d.Items) || e.Bytes < 0 }) {
		return errors.New("the disks were saved with another seed, other devices or items, or another --packs")
	}
	for _, e := range past.Edits {
		c.editor.edit(e.Item, e.Bytes)
	}
	c.past = past
	return nil
}

// Past returns it, as of the end of a run that has lasted so long.
func (c *Clients) Past(elapsed time.Duration) Past {
	past := Past{c.editor.district.fingerprint(), c.past.Elapsed + elapsed, slices.Clone(c.past.Writes), c.past.Edits}
	shift := record.MsOf(elapsed)
	for at := range past.Writes {
		w := &past.Writes[at]
		if w.Start, w.Sent, w.End = w.Start-shift, w.Sent-shift, w.End-shift; w.Outcome == record.Saved {
			w.Age = -w.Sent // by which the checker dates what was saved before a run
		}
	}
	return past
}

// EarlierWrites is FirstWrites for a run that goes on from a past, which may be empty.
func (r *Recorder) EarlierWrites(past Past) {
	r.FirstWrites(past.Elapsed)
	for _, row := range past.Writes {
		r.Op(row)
	}
}
