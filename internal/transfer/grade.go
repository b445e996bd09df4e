package transfer

import (
	"math"
	"math/bits"
	"time"
)

// Grade ranks claims on the air: the reads that a transfer is expected to save
// per kilobyte, on a logarithmic scale. 0 claims nothing.
type Grade uint8

const (
	// Octave is the difference in grade between a transfer and one worth twice as much.
	Octave = 4
	// Urgent is the lowest grade of a write on its way to a second device, and above all fetching.
	Urgent Grade = math.MaxUint8 - 9*Octave

	// newsGrade is that of a backlog of news: above all fetching and below writes.
	newsGrade = Urgent - 2*Octave

	// RepairReads is what a request for a version that has lost its second holder claims.
	// Repairs have the grades from repairGrade up, above all fetching.
	RepairReads = 1e7
	repairGrade = 158

	gradeOfOne = 100
	// requestBytes is about what asking for a transfer costs.
	requestBytes = 700

	// A float32's bits are nearly its logarithm, which is cheap enough for every request heard.
	quarterShift = 23 - 2
	exponentBias = 127 * Octave
)

// GradeOf grades a transfer that saves so many reads for so many bytes on the air.
func GradeOf(reads float32, bytes int) Grade {
	return Scale(reads * 1000 / float32(bytes+requestBytes))
}

// repairGradeOf puts the oldest loss first, since each has a minute. Among losses of
// one age the one with least left goes first, or its pieces would be forgotten while it waits.
func repairGradeOf(waited time.Duration, pieces int) Grade {
	const agePerGrade, maxAge, maxOctaves = 1500 * time.Millisecond, 36, 8
	return repairGrade + Grade(min(max(waited, 0)/agePerGrade, maxAge)) + Grade(maxOctaves-min(bits.Len(uint(pieces)), maxOctaves))
}

func (g Grade) ofRepair() bool { return g >= repairGrade && g < newsGrade }

// urgentGrade lets the write that has least left to send go first.
func urgentGrade(pieces int) Grade {
	return max(math.MaxUint8-(Scale(float32(pieces))-gradeOfOne), Urgent)
}

// Scale puts any positive amount on the scale of grades.
func Scale(amount float32) Grade {
	if amount <= 0 {
		return 0
	}
	log := int(math.Float32bits(amount)>>quarterShift) - exponentBias
	return Grade(min(max(gradeOfOne+log, 1), int(newsGrade)-2*Octave))
}

// Amount undoes Scale.
func (g Grade) Amount() float32 {
	if g == 0 {
		return 0
	}
	return math.Float32frombits(uint32(int(g)-gradeOfOne+exponentBias) << quarterShift)
}
