package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// A crew writes flat out 148 m from one end of a link, and too far from the other end to be sensed there.
func TestNewsCrossesALinkBesideHiddenSenders(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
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

// jam is a meeting of a reader that has missed an edit with the two holders, 104 m apart, while crews write flat out 148 m beyond either end.
type jam struct {
	atReader, atHolders bool
	mates               int // of the reader, who stand out of the holders' reach
	noFix               bool
	strangers           bool          // the reader, the holders and the writers beside the reader each have a time of their own
	unlucky             time.Duration // for which no frame crosses between the two ends
}

// play returns how long after the meeting the old version was last served, and when all knew of the new one.
func (j jam) play(t *testing.T, seed uint64) (lastOld, caughtUp time.Duration) {
	const reader, writers = colleague, 5
	sc := crew(3+j.mates, 3000)
	if sc.Seed = seed; j.noFix {
		sc.Radio.PositionErrorM = -1
	}
	var authors []int
	for end, x := range []float64{252, -148} {
		for n := 0; []bool{j.atReader, j.atHolders}[end] && n < writers; n++ {
			authors = append(authors, len(sc.Movement))
			sc.Items = append(sc.Items, scenario.Item{Owner: len(sc.Movement), Name: "map", Bytes: 200_000, Exists: true})
			sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: x})...)
		}
	}
	s := story{simtest.Start(t, sc, sim.Options{Workers: 1})}
	defer s.Close() // now, since a test may play many meetings
	s.Place(backup, mobility.Point{Y: 1})
	s.RunFor(8 * time.Second)
	var old uint64
	for d := reader; d <= reader+j.mates; d++ {
		old = s.Expect(s.ReadPatiently(d, note), record.OK).Version
		s.Place(d, beside(hill, d))
	}
	s.RunFor(10 * time.Second)
	edit := s.Await(s.Edit(owner, note))
	if edit.Outcome != record.Saved {
		t.Fatalf("the edit ended %v", edit.Outcome)
	}
	if j.strangers {
		s.Flush(reader)
		for n, d := range []int{reader, reader + j.mates + 1} {
			s.Play(d, scenario.Kill)
			s.setClock(d, time.Duration(rand.New(rand.NewPCG(seed, uint64(n))).Int64N(int64(10*time.Minute))))
			s.Play(d, scenario.Start)
		}
	}
	writes := make([]*sim.Call, len(authors))
	writeFor := func(span time.Duration) {
		for end := s.Now() + span; s.Now() < end; s.RunFor(100 * time.Millisecond) {
			for n, last := range writes {
				if last == nil || last.Done {
					writes[n] = s.Write(authors[n], authors[n], 1+n, 200_000)
				}
			}
		}
	}
	writeFor(25 * time.Second)
	for n := range 1 + j.mates {
		s.Place(reader+n, mobility.Point{X: 104, Y: 100 * float64(n)})
	}
	met := s.Now()
	if !slices.Contains(s.Holders(note, old), reader) {
		t.Fatal("the reader has no old copy to serve")
	}
	cut := j.unlucky > 0
	for holder := 0; cut && holder < reader; holder++ {
		s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: reader, Arg: int64(holder)})
		s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: holder, Arg: reader})
	}
	for ; caughtUp < 150*time.Second; caughtUp = s.Now() - met {
		if cut && caughtUp >= j.unlucky {
			cut = false
			for device := range reader + 1 {
				s.Play(device, scenario.AirOK)
			}
		}
		behind := false
		for d := reader; d <= reader+j.mates; d++ {
			if s.knows(d, note) != edit.Version {
				behind = true
				if _, copies := s.Node(d).Copies(s.Clock(d)); slices.ContainsFunc(copies, func(l core.Listed) bool { return uint64(l.Held) == old && l.Name == sc.Items[note].Name }) {
					lastOld = caughtUp
				}
			}
		}
		if !behind {
			break
		}
		writeFor(time.Second)
	}
	return lastOld, caughtUp
}

// With CAIRN_LONG=1 it plays 1,000 meetings.
func TestNoOutdatedCopyOutlastsAMinuteBesideHiddenSenders(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	rounds := uint64(2)
	if longtest.Wanted() {
		rounds = 200
	}
	for name, j := range map[string]jam{
		"the reader is drowned": {atReader: true}, "the holders are": {atHolders: true}, "both are": {atReader: true, atHolders: true},
		"two more depend on the reader": {atReader: true, mates: 2}, "nobody has a position": {atReader: true, noFix: true},
	} {
		for round := range rounds {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				if lastOld, caughtUp := j.play(t, seed*rounds+round); lastOld >= time.Minute {
					t.Errorf("seed %d: the old version was served until %v after they met, and the news took %v", seed*rounds+round, lastOld, caughtUp)
				}
			})
		}
	}
}
