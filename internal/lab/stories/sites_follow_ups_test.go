package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
)

// Bug 1921. The item and its follow-up are both of the west, and the east has asked about neither.
func TestAnotherSitesItemIsNotReadWithoutItsFollowUps(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Together, 100, 100)
	sc.Items[1].Owner = backup
	sc.Items[1].Name, sc.Items[1].Exists = sc.Items[0].Name+"/@"+sc.NameOf(owner)+"/evacuated", false
	s := beginFed(t, sc)
	followUp := s.Save(backup, 1)
	s.RunFor(time.Minute)
	if s.Expect(s.ReadPatiently(eastReader, 0), record.OK); s.listedAt(eastReader, 1) != followUp.Version {
		t.Error("the item is served, and its follow-up is unknown")
	}
	s.End()
}
