package stories

import (
	"errors"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func TestReadyCountsNoTornCopy(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Get(colleague, note)
	s.RunFor(time.Minute)
	folder := s.Disk(colleague)
	bodies, _ := store.BodyFiles(folder)
	if len(bodies) != 1 || errors.Join(folder.Sync(bodies[0].Name), folder.SyncDir()) != nil { // so that it keeps its length
		t.Fatalf("it has %v", bodies)
	}
	s.Play(colleague, scenario.Kill)
	s.Spoil(colleague, bodies[0].Name, false)
	s.Play(colleague, scenario.Start)
	if r := s.askReady(colleague, core.Selection{}); r.All.Items != 1 || r.InCrew.Items != 0 {
		t.Errorf("with its only copy torn, it says %+v", r)
	}
}

func TestReadyCountsNothingThatDoubtWithholds(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.Get(colleague, note)
	s.Drop = func(frame medium.Delivery, to int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if to == colleague && (kind == wire.Notices || kind == wire.Piece) {
				return true
			}
		}
		return false
	}
	s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.CatchingUp)
	if r := s.askReady(colleague, core.Selection{}); !r.Behind() || r.InCrew.Items != 0 {
		t.Errorf("it serves nothing, and says %+v", r)
	}
}
