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
