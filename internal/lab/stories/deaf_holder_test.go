package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// expectNoneToServeOlder watches from a minute after a meeting, for another.
func (s story) expectNoneToServeOlder(edit *sim.Call, readers ...int) {
	s.T.Helper()
	s.RunFor(time.Minute)
	for range 60 {
		for _, reader := range readers {
			if s.servesOlderThan(edit, reader) {
				s.T.Fatalf("at %v, device %d still serves a version before %d", s.Now(), reader, edit.Version)
			}
		}
		s.RunFor(time.Second)
	}
}

// Bug 3080. A holder that hears nobody recites its versions, but that has no deletions, and may be lost or take minutes.
func TestAHolderThatHearsNobodyCastsDoubtOnWhatItHasNotRecited(t *testing.T) {
	t.Parallel()
	const courier = newcomer + 1
	for name, deleted := range map[string]bool{"a deletion": true, "an edit whose recital is lost": false} {
		t.Run(name, func(t *testing.T) {
			sc := crew(courier+1, 3000)
			other := addItems(sc, newcomer, "notes/", 1, 3000)[0]
			s := begin(t, sc)
			s.Expect(s.ReadPatiently(colleague, note), record.OK)
			s.Expect(s.ReadPatiently(colleague, other), record.OK)
			s.Expect(s.ReadPatiently(newcomer, note), record.OK)
			s.walk(hill, colleague, newcomer, courier)
			var edit *sim.Call
			if deleted {
				edit = s.Expect(s.Delete(owner, owner, note), record.Saved)
			} else {
				edit = s.Save(owner, note)
			}
			s.RunFor(time.Minute)
			s.walk(camp, courier)
			s.Expect(s.ReadPatiently(courier, note), record.OK, record.Deleted)
			s.Drop = func(frame medium.Delivery, _ int) bool {
				return !deleted && frame.From == courier && s.carriesNotices(frame)
			}
			s.Play(courier, scenario.Deafen)
			s.walk(harbour, courier)
			s.RunFor(time.Minute)
			s.Place(courier, beside(hill, courier))
			s.expectNoneToServeOlder(edit, colleague, newcomer)
			s.Get(colleague, other)
		})
	}
}

// Bug 3202. Nobody can prove to such a device that it is no recording.
func TestADeviceThatStartsUnheardSharesItsIslandsDoubt(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]bool{"it has what its neighbour has": false, "it has other news too": true} {
		t.Run(name, func(t *testing.T) { startUnheard(t, ahead) })
	}
}

func startUnheard(t *testing.T, ahead bool) {
	const mute, mate = newcomer, newcomer + 1
	sc := crew(mate+1, 3000)
	mutes := addItems(sc, mute, "notes/", 1, 100)[0]
	sc.Items[mutes].Exists = false
	s := begin(t, sc)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Expect(s.ReadPatiently(mute, note), record.OK)
	s.walk(hill, colleague)
	if s.walk(harbour, mute, mate); ahead {
		s.Save(mute, mutes)
	}
	edit := s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Place(mute, beside(hill, mute))
	s.Drop = func(frame medium.Delivery, to int) bool {
		stuck := frame.From == colleague && to < colleague
		if ahead { // an island's claims on those who hear no question are taken as they come, but not its others
			stuck = frame.From < colleague && to == colleague && s.withoutNews(frame, to)
		}
		return stuck || frame.From == mute || frame.From < colleague && to == mute
	}
	s.Flush(mute)
	s.Play(mute, scenario.Kill, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Place(owner, beside(hill, owner))
	s.Place(backup, beside(hill, backup))
	s.expectNoneToServeOlder(edit, colleague, mute)
}
