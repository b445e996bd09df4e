package air

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func TestTheScaleKeepsOrderAndLosesAtMostAFifth(t *testing.T) {
	random := seeded(1)
	for range 10_000 {
		amount := float32(math.Pow(10, 17*random.Float64()-8))
		if back := Scale(amount).Amount(); back > amount || back < amount*0.8 {
			t.Fatalf("%g comes back as %g", amount, back)
		}
		if Scale(amount*(1+random.Float32())) < Scale(amount) || Scale(2*amount) != Scale(amount)+Octave {
			t.Fatalf("the scale is out of order above %g", amount)
		}
	}
	for amount, want := range map[float32]Grade{-1: 0, 0: 0, math.SmallestNonzeroFloat32: 1, math.MaxFloat32: math.MaxUint8} {
		if got := Scale(amount); got != want {
			t.Errorf("%g is grade %d, want %d", amount, got, want)
		}
	}
}

func TestACopyRanksByItsWorthPerByteAndStaysInItsClass(t *testing.T) {
	random := seeded(1)
	for range 10_000 {
		reads, bytes := float32(math.Pow(10, 20*random.Float64()-10)), random.IntN(200_000)
		grade := CopyGrade(reads, bytes)
		if grade.Class() != Copy || CopyGrade(reads*(1+random.Float32()), bytes) < grade || CopyGrade(reads, bytes+random.IntN(200_000)) > grade {
			t.Fatalf("%g reads for %d bytes have grade %d, which is out of order", reads, bytes, grade)
		}
	}
	if grade := CopyGrade(0, 100); grade != 0 {
		t.Errorf("what saves nothing asks for the air with grade %d", grade)
	}
}

func TestARepairRisesAsItsTimeRunsOutUntilItOutranksLargeWrites(t *testing.T) {
	var last Grade
	for slack := time.Hour; slack > -time.Hour; slack -= time.Second / 2 {
		grade, class := RepairGrade(slack), Repair
		if slack <= pressedSlack {
			class = Pressed
		}
		if grade < last || grade.Class() != class {
			t.Fatalf("with %v to spare the grade goes from %d to %d", slack, last, grade)
		}
		last = grade
	}
}

func TestAWriteSinksWithWhatItsOwnerHasSentButStaysAWrite(t *testing.T) {
	last := Grade(math.MaxUint8)
	for pieces := range 100_000 {
		grade, class := WriteGrade(pieces), Write
		if pieces <= notePieces {
			class = Note
		}
		if grade > last || grade.Class() != class {
			t.Fatalf("at %d pieces the grade goes from %d to %d", pieces, last, grade)
		}
		last = grade
	}
}
