package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1005. The new body does not fit the returning devices, so nothing takes the old one's place.
func TestADeletionErasesThoughItsNameIsUsedAgain(t *testing.T) {
	t.Parallel()
	away := []int{backup, newcomer} // a backup and a copy
	sc := crew(4, 5000)
	for _, device := range away {
		sc.Specials = append(sc.Specials, scenario.Special{Device: device, CopyBudgetBytes: 400_000})
	}
	s := beginUnder(t, "lru", sc)
	deleted := s.Expect(s.Get(newcomer, note), record.OK).Version
	s.walk(hill, away...)
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.saveLarge(noise.Bytes(600_000))
	s.walk(camp, away...)
	for _, device := range away {
		s.Within(45*time.Second, "the deleted bytes are gone", func() bool { return !slices.Contains(s.Holds(device, note), deleted) })
	}
}

// Bug 1005. News alone erases no backup, but shows that its record was deleted.
func TestADeletedRecordIsNotServedAsAnOlderVersion(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 5000))
	s.walk(hill, backup)
	s.walk(harbour, newcomer)
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	write := s.Save(owner, note)
	s.Place(newcomer, beside(camp, newcomer))
	s.awaitNews(time.Minute, newcomer, write)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == newcomer && frame.From != backup }
	s.walk(hill, newcomer)
	s.awaitNews(time.Minute, backup, write)
	read := s.Read(backup, backup, note)
	read.ReadRequest.OlderOK, read.ReadRequest.Wait, read.Unrecorded = true, 0, true
	if s.Await(read).Served() && read.Version != write.Version {
		t.Error("the deleted record was served")
	}
}
