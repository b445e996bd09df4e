package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/wire"
)

// spreadRumour tells every device of a version of the note that nobody has signed.
func (s story) spreadRumour(v *speaker, version item.Version) {
	const size, formBits, labelled = 5000, 2, 3
	var notice wire.Writer
	notice.Uint(size<<formBits | labelled)
	notice.Fixed(uint64(item.KeyOf(s.Owner(note), s.Items[note].Name)), 8)
	notice.Raw([]byte{0, 0, 0}) // no type and no place
	notice.Int(int64(version))
	notice.Age(0, time.Second)
	v.say(wire.Notices, notice)
	s.RunFor(5 * time.Second)
}

func TestAnOwnerOverrulesFalseNewsOfWhatItHasWrittenSinceItsStart(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	write, v := s.Save(owner, note), s.newSpeaker()
	for range 2 {
		s.RunFor(time.Minute)
		s.spreadRumour(v, item.Version(s.knows(owner, note))+1<<30)
		s.Expect(s.Read(colleague, colleague, note), record.NoHolder, record.OnlyOlder)
		s.RunFor(31 * time.Minute)
		s.expectToRead(write, owner, backup, colleague, newcomer)
	}
}

func TestFalseNewsCannotUseUpAnItemsVersions(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	write, v := s.Save(owner, note), s.newSpeaker()
	s.spreadRumour(v, item.MaxVersion)
	s.expectUntouched(write, owner, backup, colleague)

	// The owner writes above the highest that is believed. From then on, news of the item is signed.
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.spreadRumour(v, item.MaxUnsignedVersion)
	s.Expect(s.Read(colleague, colleague, note), record.NoHolder, record.OnlyOlder)
	s.Expect(s.Edit(owner, note), record.Saved)
	write = s.Expect(s.Edit(owner, note), record.Saved)
	s.RunFor(5 * time.Second)
	s.spreadRumour(v, item.Version(write.Version)+1)
	for _, device := range []int{owner, backup, colleague} {
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.Play(newcomer, scenario.Start)
	s.RunFor(10 * time.Second)
	s.expectUntouched(write, owner, backup, colleague, newcomer)
}

func TestAnOwnerWithAnOldDiskNeverOverrulesAVersionThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.Drop = func(frame medium.Delivery, to int) bool { return frame.Purpose == "data" && to != backup }
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(10 * time.Second)
	latest := s.Save(owner, note)
	s.RunFor(10 * time.Second)
	s.walk(hill, backup)
	s.Drop = nil
	s.Play(owner, scenario.Kill, scenario.Rollback, scenario.Start)
	s.RunFor(45 * time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.NoHolder, record.OnlyOlder)
	s.walk(camp, backup)
	s.expectToRead(latest, owner, colleague)
	s.EndTogether()
}

// The colleague brings the original the news of its twin's write, but not the body.
func TestNewsOfATwinsWriteIsNotTakenForFalse(t *testing.T) {
	t.Parallel()
	t.Run("carried", func(t *testing.T) { bringTwinsNews(t, false) })
	t.Run("through a restart", func(t *testing.T) { bringTwinsNews(t, true) })
}

func bringTwinsNews(t *testing.T, switchedOff bool) {
	const spare = newcomer
	s := begin(t, crew(4, 5000))
	s.Save(owner, note)
	s.walk(hill, owner)
	s.Drop = func(frame medium.Delivery, to int) bool { return frame.Purpose == "data" && to == colleague }
	s.become(spare, owner)
	s.RunFor(time.Minute)
	latest := s.Save(spare, note)
	s.RunFor(10 * time.Second)
	if switchedOff {
		s.Play(colleague, scenario.Kill)
	}
	if s.walk(hill, colleague); switchedOff {
		s.Play(colleague, scenario.Start)
	}
	s.Drop = nil
	s.RunFor(10 * time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.NoHolder, record.OnlyOlder)
	s.Play(spare, scenario.Kill)
	s.walk(camp, owner, colleague)
	s.expectToRead(latest, owner, colleague)
}
