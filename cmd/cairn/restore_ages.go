package main

import (
	"time"

	"example.com/cairn/internal/storage/archive"
)

// exporterClock is what the clock of an export's device showed when a version of that export was listed with this age.
type exporterClock struct {
	showed, at time.Time
	ageMs      int64
}

// timeExport finds the time since each export without a wall clock, which may be wrong at either end. A version that
// the device still lists has aged by just that. The youngest has had the least drift.
func (r *restorer) timeExport() error {
	r.clocks = map[int]exporterClock{}
	for e, err := range archive.ReadIndex(r.folder.root) {
		if err != nil {
			return err
		}
		listed := r.listed(e.Name)
		clock, timed := r.clocks[e.Export]
		if listed.Version == 0 || listed.Version != e.Version || listed.AgeAtLeast || timed && listed.AgeMs >= clock.ageMs || e.IsChanged() {
			continue
		}
		if wall, ok := e.ClockAt(time.Duration(listed.AgeMs) * time.Millisecond); ok {
			r.clocks[e.Export] = exporterClock{wall, r.listedAt, listed.AgeMs}
		}
	}
	return nil
}

// ageOf returns the age of an exported version, or a lower bound.
func (r *restorer) ageOf(e archive.Entry) archive.Age {
	clock, timed := r.clocks[e.Export]
	if !timed {
		return e.AgeOnImport(time.Now())
	}
	return e.AgeAt(clock.showed.Add(time.Since(clock.at)))
}
