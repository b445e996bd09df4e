package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestCopiesGiveWayToTheLogOnAFullCard(t *testing.T) {
	t.Parallel()
	const chart, report = 0, 1
	sc := crew(3, 60_000, 300)
	s := beginUnder(t, "lru", sc)
	s.Get(colleague, chart)
	s.walk(hill, colleague)
	s.Save(owner, report)
	s.Play(colleague, scenario.DiskFull)
	s.Place(colleague, beside(camp, colleague))
	s.Within(time.Minute, "the copy makes room for the news", func() bool { return len(s.Holds(colleague, chart)) == 0 })
	s.Play(colleague, scenario.DiskOK) // the fake disk does not count what is freed
	s.Expect(s.ReadPatiently(colleague, report), record.OK)
	s.EndTogether()
}

// Bug 1006. Its own notes are in every bundle, so no eviction alone frees one.
func TestBundledThirdsGiveWayOnAFullCard(t *testing.T) {
	t.Parallel()
	const thirds = 200 // with its own, just enough to be bundled
	sc := crew(3)
	sc.SyncMs = 5
	addItems(sc, owner, "notes/", thirds, 700)
	addItems(sc, colleague, "own/", 56, 700)
	records := addItems(sc, colleague, "victims/", 5, 20_000)
	for _, n := range records {
		sc.Items[n].Exists = false
	}
	s := begin(t, sc)
	s.Within(10*time.Minute, "the colleague is the third holder", func() bool { return s.backupsOn(colleague) == thirds })
	s.RunFor(time.Minute)
	s.Disk(colleague).Fill()
	for _, n := range records {
		s.Expect(s.Write(colleague, colleague, n, 20_000), record.Saved)
	}
	s.End()
}
