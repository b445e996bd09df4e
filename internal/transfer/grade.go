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

	// moveGrade is that of a version that has two holders and goes to a better one. Only the worthiest fetching comes first.
	moveGrade = gradeOfOne + 3*Octave
	// Precautions have the lowest grades of repairs, up to bestPrecaution.
	bestPrecaution = repairGrade + 20

	gradeOfOne = 100
	// requestBytes is about what asking for a transfer costs.
	requestBytes = 700

	// A float32's bits are nearly its logarithm, which is cheap enough for every request heard.
	quarterShift = 23 - 2
	exponentBias = 127 * Octave
)

// The classes of claim, by their lowest grades. Each class gives way to all above it.
const (
	fetchGrade      Grade = 1
	repairGrade     Grade = 170 // a version that has lost its second holder
	newsGrade       Grade = 198 // a backlog of news
	writeGrade      Grade = 206 // a write on its way to a second device
	pressedGrade    Grade = 221 // a repair that is running out of time: what is saved comes before what is not yet
	smallWriteGrade Grade = 250 // a note or an edit, which delays nothing much
)

var classes = [...]Grade{smallWriteGrade, pressedGrade, writeGrade, newsGrade, repairGrade, fetchGrade}

// class returns the lowest grade of g's class.
func (g Grade) class() Grade {
	for _, lowest := range classes {
		if g >= lowest {
			return lowest
		}
	}
	return 0
}

func (g Grade) ofRepair() bool { return g.class() == repairGrade || g.class() == pressedGrade }

// GradeOf grades a transfer that saves so many reads for so many bytes on the air.
func GradeOf(reads float32, bytes int) Grade {
	return Scale(reads * 1000 / float32(bytes+requestBytes))
}

// repairGradeOf puts first the device whose repairs have least time to spare.
func repairGradeOf(slack time.Duration) Grade {
	const slackPerGrade, pressedSlack = 3 * time.Second, 50 * time.Second
	if slack > pressedSlack {
		return newsGrade - 1 - Grade(min((slack-pressedSlack)/slackPerGrade, time.Duration(newsGrade-2-bestPrecaution)))
	}
	return pressedGrade + Grade(min((pressedSlack-slack)/slackPerGrade, time.Duration(smallWriteGrade-1-pressedGrade)))
}

func precautionGradeOf(need time.Duration) Grade {
	return repairGrade + Grade(min(need/time.Second, time.Duration(bestPrecaution-repairGrade)))
}

func (g Grade) ofPrecaution() bool { return g >= repairGrade && g <= bestPrecaution }

// writeGradeOf lets the write that has least left to send go first.
func writeGradeOf(pieces int) Grade {
	const smallPieces = 8
	if pieces <= smallPieces {
		return math.MaxUint8 - Grade(bits.Len(uint(pieces)))
	}
	return pressedGrade - 1 - min((Scale(float32(pieces))-Scale(smallPieces))*3/4, pressedGrade-1-writeGrade)
}

// Scale puts any positive amount on the scale of grades.
func Scale(amount float32) Grade {
	if amount <= 0 {
		return 0
	}
	log := int(math.Float32bits(amount)>>quarterShift) - exponentBias
	return Grade(min(max(gradeOfOne+log, 1), int(newsGrade)-Octave))
}

// Amount undoes Scale.
func (g Grade) Amount() float32 {
	if g == 0 {
		return 0
	}
	return math.Float32frombits(uint32(int(g)-gradeOfOne+exponentBias) << quarterShift)
}
