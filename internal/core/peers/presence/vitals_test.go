package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire/field"
)

func TestVitalsCrossAsTheyAreAndNeverGrowYounger(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func() uint32 { return random.Uint32() >> random.IntN(64) }
	for range 10_000 {
		sent := Vitals{
			At: time.Duration(random.Int64N(int64(time.Hour))), Queued: some(), OnlyHere: some(), Dismissed: some(), room: some(),
			Release: max(uint16(some()), 1), Signs: Signs(some()),
		}
		heardAt := sent.At + time.Duration(some())
		got := ReadVitals(releaseField(7)+sent.Field(heardAt), heardAt)
		if late := sent.At - got.At; late < 0 || late >= wordUnit {
			t.Fatalf("vitals of %v arrive as of %v", sent.At, got.At)
		}
		if got.At = sent.At; got != sent {
			t.Fatalf("%+v arrive as %+v", sent, got)
		}
	}
}

func TestCutVitalsAreUnknown(t *testing.T) {
	whole, _ := Vitals{Release: 7, room: 40, Signs: LowBattery, Queued: 2}.Field(0).Value(tagVitals)
	const sound = 3 // the length of those of a device that has no trouble
	for length := range len(whole) {
		if got := ReadVitals(field.List("").With(tagVitals, whole[:length]), 0); got.Known() != (length == sound) {
			t.Errorf("the first %d bytes give %+v", length, got)
		}
	}
}

func FuzzReadVitals(f *testing.F) {
	f.Add(string(Vitals{Release: 7, Signs: Stuck, Queued: 300}.Field(time.Minute)))
	f.Fuzz(func(t *testing.T, fields string) {
		got := ReadVitals(field.List(fields), 0)
		if again := ReadVitals(got.Field(0), 0); got.At > 0 || again != got {
			t.Errorf("%+v are passed on as %+v", got, again)
		}
	})
}
