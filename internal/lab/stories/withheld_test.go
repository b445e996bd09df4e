package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

func TestADeviceInDoubtHandsOverNoOutdatedVersion(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	s.Save(owner, note)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(time.Minute)
	s.Play(newcomer, scenario.Start)
	handOver := func() int {
		return s.Node(backup).Handover(s.Clock(backup), []item.DeviceID{s.Identities[newcomer].DeviceID}).Left
	}
	for range 60 {
		handOver()
		s.RunFor(time.Second)
	}
	if slices.Contains(s.Holders(note, old), newcomer) {
		t.Error("the newcomer was sent the outdated version")
	}
	s.Drop = nil
	s.Within(time.Minute, "the handover has ended", func() bool { return handOver() == 0 })
}

// beginWithoutNews puts an outdated backup beside a holder of the edit, whose news never crosses. The newcomer is empty, and off.
func beginWithoutNews(t *testing.T, bytes int) (story, uint64) {
	s := begin(t, crew(4, bytes))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	edit := s.Save(owner, note)
	s.expectToRead(edit, colleague)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if frame.From == colleague && (kind == wire.Notices || kind == wire.Piece || kind == wire.Found || kind == wire.Custody) {
				return true
			}
		}
		return false
	}
	s.Place(colleague, beside(hill, colleague))
	return s, old
}

func TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise(t *testing.T) {
	t.Parallel()
	s, old := beginWithoutNews(t, 3000)
	s.RunFor(time.Minute)
	s.Play(newcomer, scenario.Start)
	for range 60 {
		s.Node(backup).Handover(s.Clock(backup), []item.DeviceID{s.Identities[newcomer].DeviceID})
		s.Expect(s.Read(backup, backup, note), record.CatchingUp)
		s.Read(newcomer, newcomer, note)
		s.RunFor(time.Second)
	}
	if holders := s.Holders(note, old); !slices.Equal(holders, []int{backup}) {
		t.Errorf("the outdated version is on %v", holders)
	}
	s.Drop = nil
	s.Within(time.Minute, "the news has come", func() bool { return !s.Status(backup).Behind })
	s.End()
}

// A device in doubt fetches nothing for other reads, so it takes one that accepts an older version to ask the backup.
func TestABackupInDoubtIsNotSentToAReaderThatAsksForIt(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	bringsBody := func(frame medium.Delivery, to int) bool { return to == newcomer && s.carriesKind(frame, wire.Piece) }
	s.Drop = bringsBody
	s.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(time.Minute) // in which the newcomer gets level
	s.walk(hill, backup, newcomer)
	s.expectToRead(s.Save(owner, note), colleague)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	bringsNews := func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Drop = func(frame medium.Delivery, to int) bool { return bringsNews(frame, to) || bringsBody(frame, to) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(time.Minute)
	s.Expect(s.Read(backup, backup, note), record.CatchingUp)
	s.Drop = bringsNews
	for range 30 {
		older := s.Read(newcomer, newcomer, note)
		older.ReadRequest.OlderOK, older.Unrecorded = true, true
		if s.Await(older); older.Outcome == record.OK && older.Version == old || slices.Contains(s.Holders(note, old), newcomer) {
			t.Fatal("the newcomer was sent the outdated version")
		}
		s.RunFor(time.Second)
	}
}

// The taker's pulls outlast the offer. A poor link makes the transfer long enough for doubt to begin in the middle of it.
func TestDoubtEndsAHandoverThatIsUnderWay(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	var longest time.Duration
	for wait := 30 * time.Second; wait < 40*time.Second; wait += 3 * time.Second {
		s, _ := beginWithoutNews(t, 250_000)
		dropsNews, pieces, lastPiece, doubtsSince := s.Drop, 0, time.Duration(0), wire.Never
		s.Drop = func(frame medium.Delivery, to int) bool {
			if frame.From != backup || to != newcomer || !s.carriesKind(frame, wire.Piece) {
				return dropsNews(frame, to)
			}
			pieces, lastPiece = pieces+1, s.Now()
			return pieces%16 != 0 // with one in 8, all can have crossed before the doubt
		}
		s.Play(newcomer, scenario.Start)
		s.RunFor(wait)
		for range 40 {
			s.Node(backup).Handover(s.Clock(backup), []item.DeviceID{s.Identities[newcomer].DeviceID})
			if asked := s.Now(); doubtsSince == wire.Never && s.Await(s.Read(backup, backup, note)).Outcome == record.CatchingUp {
				doubtsSince = asked
			}
			s.RunFor(time.Second)
		}
		if lastPiece < doubtsSince-10*time.Second {
			t.Fatal("the story needs a doubt that begins while pieces are leaving")
		}
		longest = max(longest, lastPiece-doubtsSince)
		s.Close()
	}
	if longest > time.Second {
		t.Errorf("pieces left for %.1f s after the backup had begun to refuse reads", longest.Seconds())
	}
}

// Bug 1131. The checker takes the node's word for what it would serve.
func TestADeletionInDoubtIsNotServedAndBreaksNoPromise(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Expect(s.Delete(owner, owner, note), record.Saved)
	s.RunFor(10 * time.Second)
	s.walk(hill, backup, newcomer)
	s.expectToRead(s.Save(owner, note), colleague)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(90 * time.Second)
	for _, device := range []int{backup, newcomer} {
		s.Expect(s.Read(device, device, note), record.CatchingUp)
	}
	s.Drop = nil
	s.EndTogether()
}
