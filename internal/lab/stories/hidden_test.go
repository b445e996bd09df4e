package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// A crew writes flat out 148 m from one end of a link, and too far from the other end to be sensed there.
func TestNewsCrossesALinkBesideHiddenSenders(t *testing.T) {
	const reader, firstWriter, writers = colleague, 3, 5
	for name, places := range map[string]struct{ holder, reader float64 }{"the reader is drowned": {0, 104}, "the holder is drowned": {104, 0}} {
		for _, rate := range []int{2_000_000, 250_000} {
			t.Run(name, func(t *testing.T) {
				sc := crew(firstWriter+writers, 3000)
				sc.Radio.BitsPerS = rate
				for n := range writers {
					sc.Movement[firstWriter+n] = mobility.Still(mobility.Point{X: 252, Y: 8 * float64(n)})[0]
					sc.Items = append(sc.Items, scenario.Item{Owner: firstWriter + n, Name: "map", Bytes: 200_000, Exists: true})
				}
				s := begin(t, sc)
				old := s.Get(reader, note)
				s.Place(owner, hill)
				s.Place(backup, beside(hill, backup))
				s.Place(reader, harbour)
				s.RunFor(20 * time.Second)
				s.Save(owner, note)

				writes := make([]*sim.Call, writers)
				writeFor := func(span time.Duration) {
					for end := s.Now() + span; s.Now() < end; s.RunFor(100 * time.Millisecond) {
						for n, last := range writes {
							if last == nil || last.Done {
								writes[n] = s.Write(firstWriter+n, firstWriter+n, 1+n, 200_000)
							}
						}
					}
				}
				writeFor(20 * time.Second)
				s.Place(backup, mobility.Point{X: places.holder}) // the owner stays away
				s.Place(reader, mobility.Point{X: places.reader})
				writeFor(59 * time.Second)
				if got := s.Await(s.Read(reader, reader, note)); got.Outcome == record.OK && got.Version == old.Version {
					t.Errorf("at %d bit/s the reader still serves the old version", rate)
				}
				s.End()
			})
		}
	}
}
