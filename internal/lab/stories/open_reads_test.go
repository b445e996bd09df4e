package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// lastCopyInDoubt is an exception that the checker cannot see, since it does not know what a device knows of its partner.
const lastCopyInDoubt = "what may be a last copy goes to a new backup, though reads of it are refused"

// The backup cannot tell that its version is outdated, and it may be the last copy.
func TestALastCopyThatIsRepairedInDoubtIsNeverServedAndGoesWithTheNews(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.RunFor(30 * time.Minute)                       // after which the backup takes the owner for lost
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.MayBreak("converged/still-serving", lastCopyInDoubt, backup).Exactly(1)
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(70 * time.Second)
	s.Play(newcomer, scenario.Start)
	for end := s.Now() + 3*time.Minute; s.Now() < end; s.RunFor(time.Second) {
		s.Expect(s.Read(newcomer, newcomer, note), record.CatchingUp)
		s.Expect(s.Read(backup, backup, note), record.CatchingUp)
	}
	if !slices.Contains(s.Holders(note, old), newcomer) {
		t.Fatal("what may be the last copy has no second holder")
	}
	s.Drop = nil
	s.Within(time.Minute, "the outdated version has gone", func() bool { return len(s.Holders(note, old)) == 0 })
}

// A link over which no frame crosses joins no island, so the minute begins when one can.
func TestNoOutdatedCopyOutlastsAMinuteThoughNothingCrossesAtFirst(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const rounds = 2
	for _, unlucky := range []time.Duration{25 * time.Second, 55 * time.Second} {
		t.Run(unlucky.String(), func(t *testing.T) {
			t.Parallel()
			j := jam{atReader: true, atHolders: true, strangers: true, unlucky: unlucky}
			for round := range uint64(rounds) {
				if lastOld, _ := j.play(t, seed*rounds+round); lastOld >= unlucky+time.Minute {
					t.Errorf("the old version was served until %v after they met", lastOld)
				}
			}
		})
	}
}

// A minute of the channel carries 13 MB. What does not fit in it must follow at the same pace.
func TestOutdatedCopiesAreUpdatedAsFastAsTheAirAllowsAfterAMerge(t *testing.T) {
	t.Parallel()
	for _, merge := range []struct {
		maps   int
		within time.Duration
	}{{40, time.Minute}, {100, 135 * time.Second}} {
		sc := crew(3)
		addItems(sc, owner, "maps/", merge.maps, 200_000)
		s := begin(t, sc)
		lacks := s.keep(colleague, "maps/")
		s.Within(5*time.Minute, "all are held", func() bool { return lacks() == 0 })
		s.walk(hill, colleague)
		for n := range merge.maps {
			s.Expect(s.Write(owner, owner, n, 200_000), record.Saved)
		}
		s.Place(colleague, beside(camp, colleague))
		met := s.Now()
		s.Within(time.Minute, "the news has come", func() bool { return lacks() > merge.maps/2 })
		s.Within(met+merge.within-s.Now(), "all are up to date", func() bool { return lacks() == 0 })
		t.Logf("%d maps took %v", merge.maps, s.Now()-met)
		s.End()
	}
}
