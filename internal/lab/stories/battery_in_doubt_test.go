package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// The news that cannot cross is of the note. The backup doubts the owner's other item too, of which it has the last copy.
func TestALowDeviceInDoubtHandsOverWhatMayBeTheLastCopy(t *testing.T) {
	t.Parallel()
	const other = 1
	for name, restarts := range map[string]bool{"running": false, "never level since its start": true} {
		t.Run(name, func(t *testing.T) {
			s := beginUnder(t, "lru", crew(4, 3000, 3000))
			s.MayBreak("converged/still-serving", lastCopyInDoubt, backup, newcomer).Exactly(1)
			version := s.Get(backup, other).Version
			s.walk(mobility.Point{X: -90}, owner) // so that its silence is no sign of trouble
			s.walk(hill, backup, newcomer)
			s.Save(owner, note)
			s.Play(owner, scenario.Kill)
			s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
			s.Drop = func(frame medium.Delivery, _ int) bool {
				return frame.From == colleague && (s.bringsNews(frame) || s.carriesKind(frame, wire.Custody) || s.carriesKind(frame, wire.Found))
			}
			s.Place(colleague, beside(hill, colleague))
			if restarts {
				s.Play(backup, scenario.Kill, scenario.Start)
			}
			s.RunFor(70 * time.Second)
			s.Expect(s.Read(backup, backup, other), record.CatchingUp)
			s.warn(10*time.Minute, backup)
			s.Within(time.Minute, "a device with charge has it", func() bool { return slices.Contains(s.Holders(other, version), newcomer) })
			s.Expect(s.Read(newcomer, newcomer, note), record.CatchingUp)
		})
	}
}

// Bug 1388. Only the backup hears the van, and so has cause for doubt.
func TestWhoeverIsSentAVersionInDoubtSharesTheDoubtWhileItLasts(t *testing.T) {
	t.Parallel()
	const vansMate = 4
	s := beginUnder(t, "lru", crew(5, 3000))
	s.MayBreak("converged/still-serving", lastCopyInDoubt, backup, newcomer).AtLeast(1)
	old := s.Get(backup, note).Version
	s.walk(mobility.Point{X: -90}, owner)
	s.walk(hill, backup, newcomer)
	s.expectToRead(s.Save(owner, note), colleague)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		inVan := func(device int) bool { return device == colleague || device == vansMate }
		return inVan(frame.From) != inVan(to) && (frame.From != colleague || to != backup)
	}
	s.walk(hill, colleague, vansMate)
	s.RunFor(time.Minute)
	s.Expect(s.Read(backup, backup, note), record.CatchingUp)
	s.warn(10*time.Minute, backup)
	for range 900 {
		if s.RunFor(100 * time.Millisecond); s.peek(newcomer, note).Served() {
			t.Fatalf("at %v the taker serves it", s.Now())
		}
	}
	if !slices.Contains(s.Holders(note, old), newcomer) {
		t.Fatal("it was not handed over")
	}
	s.walk(harbour, colleague)
	s.Within(time.Minute, "the doubt has ended", func() bool { return s.peek(newcomer, note).Served() && s.peek(backup, note).Served() })
}

func TestATakerThatHandsAVersionOnPassesItsDoubtOn(t *testing.T) { // bug 1388
	t.Parallel()
	handOnInDoubt(t, func(story, int) {})
}

func TestATakerThatHasHandedAVersionOnTellsItsDoubtAfterARestart(t *testing.T) {
	t.Parallel()
	handOnInDoubt(t, func(s story, next int) {
		s.Play(newcomer, scenario.Kill, scenario.Start)
		for range 30 {
			if s.RunFor(time.Second); s.peek(next, note).Served() {
				t.Fatal("after the restart the second taker serves it")
			}
		}
	})
}

// handOnInDoubt passes a doubted version through the newcomer to the next device. It calls meanwhile before the cause of doubt leaves.
func handOnInDoubt(t *testing.T, meanwhile func(s story, next int)) {
	const vansMate, next = 4, 5
	s := beginUnder(t, "lru", crew(6, 3000))
	s.MayBreak("converged/still-serving", lastCopyInDoubt, backup, newcomer, next).AtLeast(1)
	old := s.Get(backup, note).Version
	s.walk(mobility.Point{X: -90}, owner)
	s.walk(hill, backup, newcomer, next)
	s.expectToRead(s.Save(owner, note), colleague)
	s.Drop = func(frame medium.Delivery, to int) bool {
		inVan := func(device int) bool { return device == colleague || device == vansMate }
		apart := frame.From == backup && to == next || frame.From == next && to == backup
		return apart || inVan(frame.From) != inVan(to) && (frame.From != colleague || to != backup)
	}
	s.RunFor(time.Minute)
	s.walk(hill, colleague, vansMate)
	s.RunFor(time.Minute)
	s.warn(10*time.Minute, backup)
	s.RunFor(30 * time.Second)
	s.warn(10*time.Minute, newcomer)
	for range 600 {
		if s.RunFor(100 * time.Millisecond); s.peek(next, note).Served() {
			t.Fatalf("at %v the second taker serves it", s.Now())
		}
	}
	if !slices.Contains(s.Holders(note, old), next) {
		t.Fatal("it was not handed on")
	}
	meanwhile(s, next)
	s.walk(harbour, colleague)
	s.Within(time.Minute, "the doubt has ended", func() bool { return s.peek(next, note).Served() && s.peek(backup, note).Served() })
}
