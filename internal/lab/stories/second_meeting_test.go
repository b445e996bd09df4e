package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 2050. Two crews part just after an edit, and one has hardly done calling the other when they meet again.
// The news then takes some seconds to cross, as it does in a large merge.
func TestASecondMeetingHasItsOwnTimeForTheNews(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const size, reader, rounds = 12, 23, 6
	const near, far = 60, 200                                                  // metres
	const leaves, gone, returns, back, crosses, round = 30, 37, 58, 65, 76, 90 // seconds of each round
	sc := crew(2*size, 3000)
	for device := range 2 * size {
		seat := mobility.Point{X: float64(device % size / 4 * 3), Y: float64(device % 4 * 3)}
		at := func(second int, metres float64) mobility.Waypoint {
			return mobility.Waypoint{T: float64(second), Point: seat.Add(mobility.Point{X: metres})}
		}
		if device >= size {
			sc.Movement[device] = mobility.Path{at(0, 0)}
			continue
		}
		sc.Movement[device] = nil
		for from := 0; from < rounds*round; from += round {
			sc.Movement[device] = append(sc.Movement[device], at(from+leaves, near), at(from+gone, far), at(from+returns, far), at(from+back, near))
		}
	}
	s := begin(t, sc)
	until := func(second int) { s.RunFor(time.Duration(second)*time.Second - s.Now()) }
	s.Get(reader, note)
	for from := 0; from < rounds*round; from += round {
		until(from + leaves - 2)
		s.Drop = func(frame medium.Delivery, to int) bool {
			return to >= size && (s.carriesNotices(frame) || s.carriesKind(frame, wire.Piece))
		}
		edit := s.Save(owner, note)
		until(from + crosses)
		s.Drop = nil
		s.Within(30*time.Second, "the news has crossed", func() bool { return s.knows(reader, note) == edit.Version })
		s.expectToRead(edit, reader)
		if s.Status(reader).Counters["doubts"] > 0 {
			knownbug.Expect(t, 2050, "the reader has been in doubt$").Fatalf("by %v the reader has been in doubt", s.Now())
		}
	}
}
