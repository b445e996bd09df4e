package air

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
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

func TestARepairRisesAsItsTimeRunsOutAndNeverPassesAnEarlierOne(t *testing.T) {
	random := seeded(1)
	s := New(0, 1, rate, false, random)
	for range 100 {
		by := time.Hour + wire.Between(random, 0, time.Minute)
		later := by + wire.Between(random, 0, 3*time.Second)
		var last Grade
		for now := by - 2*time.Minute; now < by+2*time.Minute; now += time.Second / 3 {
			grade := s.RepairGrade(now, by)
			if grade < last || grade < dueRepair || grade.Class() != Repair || s.RepairGrade(now, later) > grade {
				t.Fatalf("with %v to spare the grade goes from %d to %d", by-now, last, grade)
			}
			last = grade
		}
		if s.RepairGrade(by, by) <= s.RepairGrade(by, by+5*time.Second) {
			t.Fatal("a repair that is due ranks no higher than one with 5 s to spare")
		}
	}
}

func TestAWriteSinksWithWhatItsOwnerHasSentButStaysAWrite(t *testing.T) {
	last := Grade(math.MaxUint8)
	for pieces := range 100_000 {
		grade := WriteGrade(pieces)
		if grade > last || grade.Class() != Write || pieces <= 16 && grade < Note || pieces >= 24 && grade >= Note {
			t.Fatalf("at %d pieces the grade goes from %d to %d", pieces, last, grade)
		}
		last = grade
	}
}
