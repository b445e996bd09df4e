package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
)

// A forecast's maps are worth more than one read of a large photo, and yet pause for it.
func TestAPatientReadIsNotStuckBehindCopiesThatPauseForIt(t *testing.T) {
	t.Parallel()
	sc := crew(4)
	addItems(sc, owner, "maps/", 100, 130_000)
	photo := addItems(sc, owner, "photos/", 1, 260_000)[0]
	s := beginUnder(t, "lru", sc)
	s.goingNext(colleague, core.Selection{Prefix: "maps/"})
	s.RunFor(10 * time.Second)
	began := s.Now()
	if s.Expect(s.ReadPatiently(newcomer, photo), record.OK); s.Now()-began > 10*time.Second {
		t.Errorf("the read took %v", s.Now()-began)
	}
	s.End()
}
