package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	stillServing = rule{Converged, "still-serving"}
	notErased    = rule{Converged, "not-erased"}
)

// convergeMs is how long a device may lag behind a holder in its island.
const convergeMs = 60_000

// inFlightMs is ample for a version's last piece to be relayed, synced and reported.
const inFlightMs = 10_000

// checkConverged finds spans that outlasted a minute with a holder of a newer version.
func (j *judge) checkConverged() {
	deleted := slices.ContainsFunc(j.it.Versions, func(v timeline.Version) bool { return v.Deletion })
	var flagged *timeline.Span
	for _, e := range j.it.Exposures {
		s := e.Span
		if s == flagged || !s.OnOffer() && (!deleted || s.Withheld && j.isDeletion(s.Version)) { // which has no bytes to erase
			continue
		}
		first := e.From + convergeMs/1000 - 1
		if s.From > record.Ms(e.From-1)*1000 {
			first = e.From // the minute may have begun before the span did
		}
		for second := first; second < e.To; second++ {
			at := record.Ms(second * 1000)
			if holder, found := j.overdue(s.Device, s.Version, at, !s.OnOffer()); found {
				if flagged = s; !s.OnOffer() {
					j.flag(notErased, at, s.Device, "still has the bytes of version %d after 60 s in one island with device %d, which holds a deletion", s.Version, holder)
				} else {
					j.flag(stillServing, at, s.Device, "would serve version %d after 60 s in one island with device %d, which holds a newer one", s.Version, holder)
				}
				break
			}
		}
	}
}

func (j *judge) isDeletion(version uint64) bool {
	v := j.it.Version(version)
	return v != nil && v.Deletion
}

// checkArrivals holds what devices took in against what the others said they withheld.
func (j *judge) checkArrivals() {
	for _, s := range j.it.Spans {
		if s.Fetched {
			j.checkSender(s.Device, s.Version, s.From)
		}
	}
}

// checkSender flags an overdue version that reached a device while all others who had it claimed to withhold it.
// The receiver itself may have broken nothing: it may be in doubt too, or new to the island.
func (j *judge) checkSender(receiver int32, version uint64, at record.Ms) {
	if j.it.Superseded(version) > at-convergeMs {
		return
	}
	var sender *timeline.Span
	for i := range j.it.Spans {
		s := &j.it.Spans[i]
		if s.Device == receiver || s.Version != version || s.To <= at-inFlightMs || s.From > j.t.ReportedBy(s.Device, at) {
			continue
		}
		if s.OnOffer() {
			return // even from another island, a poor link may have carried it
		}
		if s.Withheld && j.t.Together(receiver, s.Device, at-1, at) {
			if _, late := j.overdue(s.Device, version, min(at, s.To), false); late {
				sender = s
			}
		}
	}
	if sender != nil {
		j.flag(stillServing, at, sender.Device, "reported outdated version %d as withheld, yet it reached device %d, and nobody else offered it", version, receiver)
	}
}

// checkLateAnswer judges an answer that came from no reported copy.
func (j *judge) checkLateAnswer(op *record.Op) {
	if holder, found := j.overdue(op.Device, op.Version, op.Sent, false); found {
		j.flag(stillServing, op.End, op.Device, "served version %d after 60 s in one island with device %d, which holds a newer one", op.Version, holder)
	} else {
		j.checkSender(op.Device, op.Version, op.Sent)
	}
}

// overdue looks for a device that, for the minute before a time, shared the
// device's island and held something above the version.
func (j *judge) overdue(device int32, version uint64, at record.Ms, onlyDeletions bool) (holder int32, found bool) {
	from := at - convergeMs - j.t.Lag
	if j.it.Superseded(version) > from {
		return 0, false
	}
	// A deletion that a later write has superseded, or that the office has retired, is sent to nobody, so it erases nothing more.
	newer := func(s timeline.Span) bool {
		return s.Version > version && (!onlyDeletions || j.it.Version(s.Version).Deletion && !s.Retired && !s.PutAway)
	}
	for s := range j.it.InIsland(device, from) {
		if heldThroughout(j.it.SpansAfter(s.Device, from), from, at, newer) && j.t.Together(device, s.Device, from, at) {
			return s.Device, true
		}
	}
	return 0, false
}

func heldThroughout(spans []timeline.Span, from, to record.Ms, suits func(timeline.Span) bool) bool {
	for _, s := range spans {
		if s.From > from || !suits(s) {
			return false
		}
		if from = s.To; from >= to {
			return true
		}
	}
	return false
}
