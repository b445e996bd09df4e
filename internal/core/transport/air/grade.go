package air

import (
	"math"
	"time"
)

// Grade ranks what waits for the air. Its range is cut into classes. 0 asks for nothing.
type Grade uint8

// Octave is the difference in grade between a copy and one that is worth twice as much.
const Octave = 4

// Idle is the grade below which a copy is worth only air that nobody else wants.
const Idle Grade = 60

// The classes, by their lowest grades.
const (
	Copy   Grade = 1   // by the reads saved per kilobyte
	Urgent Grade = 168 // a hazard that everybody should have; within its share it goes before photos
	Repair Grade = 169 // a version that lacks a holder; the earliest deadline first
	News   Grade = 220
	Write  Grade = 221 // a version on its way to a second device; by what its owner has sent lately
)

const (
	// Repair itself has no deadline. Grades from Precaution up are for what may have to be repaired, and from dueRepair for what must.
	Precaution Grade = Repair + 1
	dueRepair  Grade = Starved + 1
	// Regain is an item on its way back to an owner that has lost it. It leaves copies only their floor.
	Regain Grade = Precaution + 1
	// Starved is a copy that a reader has gone without for too long. It goes ahead of all placing that has no deadline.
	Starved Grade = Regain + 6
	// Note is the grade from which a write is so short that it delays nothing.
	Note Grade = 243
)

const (
	gradeOfOne = 110
	// A float32's bits are nearly its logarithm, which is cheap enough for every want heard.
	quarterShift = 23 - 2
	exponentBias = 127 * Octave

	// askingBytes is about what it costs to arrange a transfer.
	askingBytes = 700
	// A repair rises by one grade in each deadlineStep, from longestNotice before its deadline.
	deadlineStep, longestNotice = 2 * time.Second, time.Minute
)

// Class returns the lowest grade of g's class.
func (g Grade) Class() Grade {
	for _, lowest := range [...]Grade{Write, News, Repair, Urgent, Copy} {
		if g >= lowest {
			return lowest
		}
	}
	return 0
}

// unhurried reports whether g places a version that has no deadline, and is not about to get one.
func (g Grade) unhurried() bool { return g == Repair || g == Precaution }

// Presses reports whether g is that of a repair, or of a precaution for a disk whose loss would take long to repair.
func (g Grade) Presses() bool { return g.Class() == Repair && g > Regain+1 && g != Starved }

// Scale puts a positive amount on a logarithmic scale of one byte, to within a fifth.
func Scale(amount float32) Grade {
	if amount <= 0 {
		return 0
	}
	log := int(math.Float32bits(amount)>>quarterShift) - exponentBias
	return Grade(min(max(gradeOfOne+log, 1), math.MaxUint8))
}

// Amount undoes Scale.
func (g Grade) Amount() float32 {
	if g == 0 {
		return 0
	}
	return math.Float32frombits(uint32(int(g)-gradeOfOne+exponentBias) << quarterShift)
}

// CopyGrade grades a transfer that saves so many reads for so many bytes.
func CopyGrade(reads float32, bytes int) Grade {
	return min(Scale(reads*1000/float32(bytes+askingBytes)), Urgent-1)
}

// RepairGrade puts the earliest deadline first. Grades rise on the shared clock, so that two repairs never swap places.
func (s *Scheduler) RepairGrade(now, by time.Duration) Grade {
	steps := (now+s.clock.ahead+longestNotice)/deadlineStep - (by+s.clock.ahead)/deadlineStep
	return dueRepair + Grade(min(max(steps, 0), time.Duration(News-1-dueRepair)))
}

// PrecautionGrade puts first the version that is at most risk for its size.
func PrecautionGrade(risk time.Duration) Grade {
	const riskPerGrade = 6 * time.Second
	return Regain + Grade(min(risk/riskPerGrade, time.Duration(Starved-1-Regain)))
}

// WriteGrade puts first the owner who will have had least of the air, counting its latest writes and this one.
func WriteGrade(pieces int) Grade {
	return math.MaxUint8 - min(Grade(int(Scale(float32(max(pieces, 1)))-Scale(1))*3/4), math.MaxUint8-Write)
}

// Aged raises a write's grade for the periods that it has waited, or among equals the same owner would always come last.
func (g Grade) Aged(periods int) Grade {
	const most = 8
	return max(g, Grade(min(int(g)+min(periods, most), int(Note-1))))
}
