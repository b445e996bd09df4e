package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func (s story) handsOverTo(leaves, stays int) func() bool {
	return func() bool {
		return s.Node(leaves).Handover(s.Clock(leaves), []item.DeviceID{s.Identities[stays].DeviceID}).Left == 0
	}
}

// bringNewsAlone has the newcomer bring news of an edit to the backup on the hill, and no body.
func (s story) bringNewsAlone(deleteFirst bool) *sim.Call {
	s.walk(hill, backup)
	s.walk(harbour, newcomer)
	if deleteFirst {
		s.Expect(s.Delete(owner, owner, note), record.Saved)
	}
	write := s.Save(owner, note)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == newcomer && s.carriesKind(frame, wire.Piece) } // or it might be a third
	s.Place(newcomer, beside(camp, newcomer))
	s.awaitNews(time.Minute, newcomer, write)
	s.walk(hill, newcomer)
	s.Drop = nil
	s.awaitNews(time.Minute, backup, write)
	return write
}

func TestAnOutdatedPinAbroadCanBeHandedOverAgainAndAgain(t *testing.T) {
	t.Parallel()
	s, _, others := beginAbroad(t)
	old := s.Get(owner, theMap).Version
	leaves := others[slices.IndexFunc(others, func(device int) bool { return s.backupsOn(device) > 0 })]
	stays := others[slices.IndexFunc(others, func(device int) bool { return device != leaves })]
	s.Expect(s.Write(owner, owner, theMap, 150_000), record.Saved)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return len(frame.Bytes) > 1000 && slices.Contains(others, to) && !slices.Contains(others, frame.From)
	}
	s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
	s.RunFor(25 * time.Second)
	for range 2 {
		s.Within(time.Minute, "the handover has ended", s.handsOverTo(leaves, stays))
		if s.RunFor(time.Minute); len(s.Status(stays).Displaced) > 0 {
			t.Error("an ordinary edit is said to have displaced it")
		}
	}
	s.Drop = nil
	s.Get(stays, theMap)
	s.Within(time.Minute, "the taker has let it go", func() bool { return !slices.Contains(s.Holds(stays, theMap), old) })
	s.End()
}

// Only unsigned news says that it was deleted, so it may be the last copy of a live record.
func TestAHandedOverRecordThatNewsCallsDeletedIsNeverServedAndGoesWithTheProof(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 5000))
	deleted := s.Get(backup, note).Version
	s.bringNewsAlone(true)
	s.Within(time.Minute, "the handover has ended", s.handsOverTo(backup, newcomer))
	s.Play(backup, scenario.Kill)
	read := s.Read(newcomer, newcomer, note)
	read.ReadRequest.OlderOK, read.ReadRequest.Wait, read.Unrecorded = true, 0, true
	if s.Await(read).Served() || len(s.Status(newcomer).Displaced) > 0 {
		t.Error("the deleted record is shown")
	}
	s.walk(camp, newcomer)
	s.Within(45*time.Second, "the deleted bytes are gone", func() bool { return !slices.Contains(s.Holds(newcomer, note), deleted) })
}
