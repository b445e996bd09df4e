package main

import (
	"math"
	"time"

	"example.com/cairn/internal/archive"
)

// timeExport finds the time since the export without a wall clock, which may be wrong at either end. A version that
// the device still lists has aged by just that. The youngest has had the least drift.
func (r *restorer) timeExport() error {
	youngest := int64(math.MaxInt64)
	for e, err := range archive.ReadIndex(r.folder.root) {
		if err != nil {
			return err
		}
		listed := r.listed(e.Name)
		if listed.Version == 0 || listed.Version != e.Version || listed.AgeAtLeast || listed.AgeMs >= youngest || e.IsChanged() {
			continue
		}
		if wall, ok := e.ClockAt(time.Duration(listed.AgeMs) * time.Millisecond); ok {
			youngest, r.exporterAt, r.timedAt = listed.AgeMs, wall, r.listedAt
		}
	}
	return nil
}

// ageOf returns the age of an exported version, or a lower bound.
func (r *restorer) ageOf(e archive.Entry) archive.Age {
	if r.exporterAt.IsZero() {
		return e.AgeOnImport(time.Now())
	}
	return e.AgeAt(r.exporterAt.Add(time.Since(r.timedAt)))
}
