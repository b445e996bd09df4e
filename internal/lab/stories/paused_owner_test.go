package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// Bug 3321. A pause cannot have put an old disk back, though the owner has to get level again after it.
func TestAnOwnerVouchesForTheSameItemsAfterAPause(t *testing.T) {
	t.Parallel()
	sc := crew(4, 3000)
	colleagues := addItems(sc, colleague, "notes/", 1, 100)[0]
	s := begin(t, sc)
	s.Get(newcomer, note)
	s.Play(owner, scenario.Pause)
	s.Save(colleague, colleagues)
	s.RunFor(20 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && (s.carriesNotices(frame) || s.carriesKind(frame, wire.Pages) || s.carriesKind(frame, wire.Custody))
	}
	s.Play(owner, scenario.Resume)
	s.RunFor(15 * time.Second)
	if s.areLevel(owner) {
		t.Fatal("the owner is level again, so this shows nothing")
	}
	if checked := s.Get(newcomer, note).ReadResult.Checked; checked > 15*time.Second {
		t.Errorf("the note was last checked %v ago", checked)
	}
	s.Drop = nil
}
