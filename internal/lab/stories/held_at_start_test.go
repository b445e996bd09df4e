package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

func TestAHeldUpWriteKeepsACorrectionThatItsOwnerHasForgotten(t *testing.T) { // bug 1410
	t.Parallel()
	for _, loss := range []scenario.FaultKind{scenario.Wipe, scenario.Rollback} {
		for _, after := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprint(after, " after a ", loss), func(t *testing.T) {
				t.Parallel()
				s := begin(t, crew(3, 500))
				base := s.Save(owner, note)
				s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
				s.RunFor(20 * time.Second)
				s.RunFor(5 * time.Second)
				correction := s.Save(owner, note)
				s.RunFor(5 * time.Second)
				s.Play(owner, scenario.Kill, loss, scenario.Start)
				s.RunFor(after)
				held := s.Edit(owner, note)
				held.WriteRequest.SentOver, held.WriteRequest.Wait = item.Version(base.Version), time.Minute
				s.Expect(held, record.Saved)
				s.RunFor(90 * time.Second)
				if s.Get(colleague, note).Digest != correction.Digest && s.displaced() == 0 {
					t.Fatal("the correction is erased")
				}
			})
		}
	}
}
