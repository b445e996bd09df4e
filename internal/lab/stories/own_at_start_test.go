package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// Bug 3323. In its first seconds a start waits for drowned neighbours, but not for a version that its owner vouches for, whichever run wrote that.
func TestAnOwnerThatIsLevelServesAnEarlierRunsItemAtOnce(t *testing.T) {
	t.Parallel()
	sc := crew(3, 3000)
	absent := addItems(sc, colleague, "notes/", 1, 3000)[0]
	sc.Radio.Loss = 0
	s := begin(t, sc)
	s.Play(colleague, scenario.Kill)
	s.RunFor(2 * time.Minute)
	for range 10 {
		s.Play(owner, scenario.Kill, scenario.Start)
		s.Within(10*time.Second, "it vouches for the note", func() bool { return s.areLevel(owner) && s.listing(owner, note).Checked == 0 })
		own, other := s.Read(owner, owner, note), s.Read(owner, owner, absent)
		for _, read := range []*sim.Call{own, other} {
			read.ReadRequest.Wait, read.ReadRequest.Min, read.Unrecorded = 0, 0, true
		}
		if s.Await(other).Outcome == record.CatchingUp {
			s.Expect(own, record.OK)
			return
		}
	}
	t.Fatal("other reads never wait so long, so this shows nothing")
}
