package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var starved = rule{Converged, "starved"}

// A device starves if it misses an item for starvedMs on end, though that is plainly worth the air: it is read
// starvedReads times and once for each kilobyte, never with a pause of starvedPauseMs, and is a small part of the budget.
const (
	starvedMs, starvedPauseMs = 120_000, 20_000
	starvedReads              = 30
	starvedBudgetPart         = 10
)

// Repairs may take all but a 64th of the air, for up to repairsMs after a disk is lost. In starvedMs that leaves floorBytes,
// which the run's devices share, or floorSharers of them, since more are seldom in one place.
const repairsMs, floorBytes, floorSharers = 180_000, 448_000, 64

// hunger is one device's unbroken misses of an item.
type hunger struct {
	reads []*record.Op
	found bool
}

// checkStarving finds a device that goes without a busy item which a neighbour has.
// The rival policies do not claim to fetch what is worth most.
func (j *judge) checkStarving() {
	if j.t.Policy != "cairn" || j.t.Plain || j.t.StoredBytes(j.it.Item) > j.t.BudgetBytes/starvedBudgetPart {
		return
	}
	hungers, least := map[int32]*hunger{}, max(starvedReads, int(j.t.StoredBytes(j.it.Item))/1000)
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if op.Kind != record.Read {
			continue
		} else if !op.Outcome.Unfetched() && op.Outcome != record.OnlyOlder {
			delete(hungers, op.Device)
			continue
		}
		h := hungers[op.Device]
		if h == nil || op.Sent > h.reads[len(h.reads)-1].Sent+starvedPauseMs {
			h = &hunger{}
			hungers[op.Device] = h
		}
		if h.reads = append(h.reads, op); h.found || len(h.reads) < least || op.Sent < h.reads[0].Sent+starvedMs {
			continue
		}
		for n := len(h.reads) - 1; n >= 0 && !h.found; n-- {
			if !j.couldFetch(h.reads[n], op.End) {
				if h.reads = h.reads[n+1:]; len(h.reads) == 0 {
					delete(hungers, op.Device)
				}
				break
			}
			if h.found = n == 0; h.found {
				j.flag(starved, op.End, op.Device, "missed %d reads in a row since %.3f s, each with a holder one good hop away", len(h.reads), h.reads[0].Sent.Seconds())
			}
		}
	}
}

// couldFetch reports whether a read's device was sound from then until a time, was owed the air, and had a good link to one with the newest version.
func (j *judge) couldFetch(read *record.Op, until record.Ms) bool {
	if d := &j.t.Device[read.Device]; d.Halted.Touch(read.Sent, until) || d.BadDisk.Touch(read.Sent, until) {
		return false
	}
	lostDisk := func(d timeline.Device) bool { return d.LostDisk(read.Sent-repairsMs, read.Sent) }
	if int(j.t.StoredBytes(j.it.Item)) > floorBytes/min(len(j.t.Device), floorSharers) && slices.ContainsFunc(j.t.Device, lostDisk) {
		return false
	}
	links := j.t.Links(j.t.SecondOf(read.Sent))
	for s := range j.it.InIsland(read.Device, read.Sent) {
		if !s.Retired && j.it.Superseded(s.Version) > read.Sent && links.Good(read.Device, s.Device) {
			return true
		}
	}
	return false
}
