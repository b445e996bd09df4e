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
	Copy    Grade = 1   // by the reads saved per kilobyte
	Urgent  Grade = 168 // a hazard that everybody should have
	Repair  Grade = 170 // a version that has lost a holder; by the time to spare
	News    Grade = 190
	Write   Grade = 191 // a version on its way to a second device; by what its owner has sent lately
	Pressed Grade = 216 // a repair that is running out of time: what is saved comes before what is not yet
	Note    Grade = 246 // a write so short that it delays nothing
)

const (
	gradeOfOne = 110
	// A float32's bits are nearly its logarithm, which is cheap enough for every want heard.
	quarterShift = 23 - 2
	exponentBias = 127 * Octave

	// askingBytes is about what it costs to arrange a transfer.
	askingBytes = 700
	// notePieces is the most that a Note and its owner's latest writes take together.
	notePieces = 16
	// pressedSlack is the time to spare below which a repair is Pressed.
	pressedSlack  = 54 * time.Second
	slackPerGrade = 3 * time.Second
)

// Class returns the lowest grade of g's class.
func (g Grade) Class() Grade {
	for _, lowest := range [...]Grade{Note, Pressed, Write, News, Repair, Urgent, Copy} {
		if g >= lowest {
			return lowest
		}
	}
	return 0
}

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

// RepairGrade puts first the device whose repairs have least time to spare.
func RepairGrade(slack time.Duration) Grade {
	if slack > pressedSlack {
		return News - 1 - Grade(min((slack-pressedSlack)/slackPerGrade, time.Duration(News-1-Repair)))
	}
	return Pressed + Grade(min((pressedSlack-slack)/slackPerGrade, time.Duration(Note-1-Pressed)))
}

// WriteGrade puts first the owner who will have had least of the air, counting its latest writes and this one.
func WriteGrade(pieces int) Grade {
	if pieces <= notePieces {
		return math.MaxUint8 - Grade(pieces/2)
	}
	return Pressed - 1 - min((Scale(float32(pieces))-Scale(notePieces))*3/4, Pressed-1-Write)
}
