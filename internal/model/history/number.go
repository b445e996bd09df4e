package history

import "example.com/cairn/internal/model/item"

// A number lies within one step of where its write belongs. All numbers of a line have the same place in their steps, so a
// commit can tell its ancestors by their numbers alone. Another's number has that place as seldom as two writes draw the same.
const (
	// WideStep is a quarter of a second on the clock. So an edit runs ahead of the clock by no more than a start takes.
	WideStep item.Version = 1 << (item.VersionRandomBits - 2)
	// NarrowStep lets 20 edits a second keep pace with the clock. It lies above odd numbers, which only a burst makes.
	NarrowStep item.Version = 1 << 13
)

// StepAbove returns the step in which the numbers above a version are shared out.
func StepAbove(v item.Version) item.Version {
	if v%2 == 1 {
		return NarrowStep
	}
	return WideStep
}

// LineFrom returns a line that begins with a number.
func LineFrom(first item.Version, random uint32) uint32 {
	return random*uint32(StepAbove(first)) + uint32(first%StepAbove(first))
}

// OffsetOn returns how far it is from a number to the next that a line can have. It is even, and less than a step.
func OffsetOn(line uint32, from item.Version) uint64 {
	return uint64((item.Version(line)&^1 - from&^1) % StepAbove(from))
}

// DescendsFrom reports whether a commit has a version in its past, for when only the number of that one is known.
// Of the lines that earlier releases have signed, it knows only the last version.
func DescendsFrom(c *item.Commit, v item.Version) bool {
	next := item.Ancestor{Line: c.Line, Last: c.Version}
	for _, a := range c.Ancestry {
		if v <= a.Last && a.Last < next.Last {
			next = a
		}
	}
	return v < c.Version && (v == next.Last || OffsetOn(next.Line, v) == 0)
}
