package order

import (
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// The numbers above a version are shared out in steps, so that writes over it rank rightly even if none knows of another:
//
//	first step      the same write signed again, or a restored one
//	second, third   a repeat
//	from the fifth  a new write
//
// A line draws its place within a step at random, so that an owner does not use a number that it has forgotten.

// A wall clock before this second, in 2020, has not been set.
const earliestClockSecond = 1_600_000_000

func againFrom(over item.Version) item.Version { return over + 2 }

func repeatFrom(over item.Version) item.Version { return over + history.StepAbove(over) }

// ownRepeatFrom starts up to half a step higher, since clients may name a ticket by its number.
func ownRepeatFrom(over item.Version, random uint64) item.Version {
	return repeatFrom(over) + item.Version(random)%(history.StepAbove(over)/2)&^1
}

// newFrom goes by the clock if that is far enough above. In a burst, this run has drawn the number below.
func newFrom(over item.Version, burst bool, wall time.Time) item.Version {
	least := over + 4*history.StepAbove(over)
	if clock := clockNumber(wall); clock >= least || !burst {
		return (max(clock, least) + 1) &^ 1
	}
	return least | 1
}

func clockNumber(wall time.Time) item.Version {
	second := item.Version(min(max(wall.Unix(), 0), item.LatestClockSecond-1))
	return second<<item.VersionRandomBits + item.Version(wall.Nanosecond())<<item.VersionRandomBits/item.Version(time.Second)
}

// clockBetween returns how long a clock takes from one number to a higher one, less the step within which each was drawn.
func clockBetween(lower, higher item.Version) time.Duration {
	steps := max((higher-lower)/history.WideStep, 1) - 1
	return time.Duration(steps) * (time.Duration(history.WideStep) * time.Second >> item.VersionRandomBits)
}

// IsPast reports whether a clock would give a new write a higher number than this.
func IsPast(v item.Version, wall time.Time) bool { return v < clockNumber(wall) }

// IsDrawn reports whether a write's number lies just above another version, and not where a clock put it.
func IsDrawn(t Ticket, v item.Version, wall time.Time) bool {
	return !t.IsNewIn(t.Run) || t.Restore || !IsPast(v, wall.Add(lag))
}

// draw returns a number within a step of from, which is odd if that is, or 0 if none is left.
func draw(from item.Version, random uint64) item.Version {
	if v := from + item.Version(random)%history.StepAbove(from)&^1; v <= item.MaxVersion {
		return v
	}
	return 0
}

// believed bounds a number that no signature vouches for, so that nobody can use up an item's versions.
func believed(v item.Version) item.Version { return min(v, item.MaxUnsignedVersion) }

// Ceiling stands for the write's version until it has one. It is 0 for the zero Ticket.
func (t Ticket) Ceiling() item.Version {
	if t.From == 0 {
		return 0
	}
	return min(t.From+history.StepAbove(t.From), item.MaxVersion)
}
