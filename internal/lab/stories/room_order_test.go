package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/noise"
)

func TestKeptCopiesGiveWayToBackups(t *testing.T) {
	t.Parallel()
	const maps, records, bytes = 12, 6, 100_000
	sc := crew(4)
	sc.CopyBudgetBytes = 2_000_000
	for n := range 2 * maps {
		sc.Items = append(sc.Items, scenario.Item{Owner: n % 2, Name: fmt.Sprint("maps/", n), Bytes: bytes, Exists: n < maps})
	}
	for n := range records {
		sc.Items = append(sc.Items, scenario.Item{Owner: colleague, Name: fmt.Sprint("victims/", n), Bytes: bytes})
	}
	s := begin(t, sc)
	s.keep(newcomer, "maps/")
	for n := maps; n < 2*maps; n++ {
		s.Expect(s.Write(n%2, n%2, n, bytes), record.Saved)
		s.RunFor(3 * time.Second)
	}
	s.RunFor(time.Minute)
	s.walk(hill, colleague, newcomer)
	for n := range records {
		s.Expect(s.Write(colleague, colleague, 2*maps+n, bytes), record.Saved)
	}
	if !s.risks(newcomer, "What is kept has outgrown") {
		t.Errorf("the keeper does not say that it lacks some: %q", s.Status(newcomer).Risks)
	}
	s.End()
}

func TestACrewPastItsShareCanDeleteAndShrinkItsWayBack(t *testing.T) {
	t.Parallel()
	const photos = 36
	sc := addNotes(crew(2), photos, 50_000)
	sc.CopyBudgetBytes = 2_000_000
	s := begin(t, sc)
	longer := noise.Bytes(50_001)
	s.Expect(s.put(0, longer), record.NotSaved)
	s.Expect(s.Write(owner, owner, 0, 50_000), record.Saved) // it adds nothing
	caption := s.Edit(owner, 1)
	caption.WriteRequest.Body = []byte("the photo is with base")
	caption.Digest = record.DigestOf(caption.WriteRequest.Body)
	s.Expect(caption, record.Saved)
	for n := 1; n < photos/2; n++ {
		s.Expect(s.Delete(owner, owner, n), record.Saved)
	}
	s.Expect(s.put(0, longer), record.Saved)
	s.End()
}
