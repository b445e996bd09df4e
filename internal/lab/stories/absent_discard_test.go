package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// Bug 3027. The notice reaches it as it starts, and the version above only seconds later.
func TestADiscardedBodyGoesFromAHolderThatWasOff(t *testing.T) {
	t.Parallel()
	s := begin(t, unwritten(crew(4, 250_000)))
	s.RunFor(time.Minute)
	first := s.Expect(s.Write(owner, owner, note, 250_000), record.Saved)
	s.awaitFourHolders(note)
	s.RunFor(20 * time.Second)
	s.Play(newcomer, scenario.Kill)
	unseeing := s.Write(colleague, owner, note, 250_000)
	unseeing.WriteRequest.First, unseeing.WriteRequest.SentOver, unseeing.WriteRequest.RepeatAfter = false, 0, time.Millisecond
	s.Expect(unseeing, record.Saved)
	s.RunFor(10 * time.Second)
	if found, err := s.Node(owner).DiscardDisplaced(s.Owner(note), s.Items[note].Name, item.Version(first.Version)); !found || err != nil {
		t.Fatalf("the discard gave %v, %v", found, err)
	}
	s.RunFor(10 * time.Second)
	s.Play(newcomer, scenario.Start)
	s.Within(90*time.Second, "no device has it", func() bool { return !slices.Contains(s.Holds(newcomer, note), first.Version) })
	s.MayBreak("survives/erased-unnamed", "the checker is not told of discards", owner).Exactly(1)
	s.End()
}
