package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// spreadRumour tells every device of a version of the note that nobody has signed.
func (s story) spreadRumour(v *speaker, version item.Version) { s.spreadRumourWith(v, version, 0, 0) }

func (s story) spreadRumourWith(v *speaker, version item.Version, hallmark item.Hallmark, age time.Duration) {
	const size, formBits, labelled, ageUnit = 5000, 2, 3, 50 * time.Millisecond
	var notice wire.Writer
	notice.Uint(1 + (size<<formBits | labelled))
	notice.Fixed(uint64(item.KeyOf(s.Owner(note), s.Items[note].Name)), 8)
	notice.Raw([]byte{0, 0, 0}) // no type and no place
	notice.Int(int64(version))
	notice.Fixed(uint64(hallmark), item.HallmarkBytes)
	notice.Uint(2 * uint64(age/ageUnit))
	s.MayBreak("saved/announced-early", "forged news retires a version that has no successor")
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
	s.MayBreak("survives/needless-conflict", "the owner writes over a version that forged news has made up").Exactly(1)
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

// forgetEditOutOfReach puts the owner's disk back to before an edit, of which the crew has only the news.
func (s story) forgetEditOutOfReach() *sim.Call {
	s.Drop = func(frame medium.Delivery, to int) bool { return frame.Purpose == "data" && to != backup }
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(10 * time.Second)
	latest := s.Save(owner, note)
	s.RunFor(10 * time.Second)
	s.walk(hill, backup)
	s.Drop = nil
	s.Play(owner, scenario.Kill, scenario.Rollback, scenario.Start)
	return latest
}

func TestAnOwnerWithAnOldDiskNeverOverrulesAVersionThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	latest := s.forgetEditOutOfReach()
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

func TestAnOwnerKnowsFalseNewsWhateverItHasForgotten(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]scenario.FaultKind{
		"restarted": {scenario.Kill, scenario.Start},
		"wiped":     {scenario.Kill, scenario.Wipe, scenario.Start},
		"put back":  {scenario.Kill, scenario.Snapshot, scenario.Start, scenario.Kill, scenario.Rollback, scenario.Start},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 5000))
			write, v := s.Save(owner, note), s.newSpeaker()
			// It claims to be from this run, from before the start, or from before the write. It has no hallmark, or the last true one.
			for n, age := range []time.Duration{0, 90 * time.Second, 90 * time.Second, time.Hour} {
				s.RunFor(time.Minute)
				s.Play(owner, faults...)
				s.RunFor(time.Minute)
				last := s.Get(colleague, note).ReadResult.Sealed
				s.spreadRumourWith(v, last.Version+1<<30, last.Hallmark()*item.Hallmark(n%2), age)
				s.Expect(s.peek(colleague, note), record.OnlyOlder)
				s.RunFor(55 * time.Second)
				if read := s.Await(s.Read(colleague, colleague, note)); read.Digest != write.Digest {
					t.Fatalf("a minute after rumour %d, a read ends %v", n, read.Outcome)
				}
			}
		})
	}
}

// The district's first versions have no hallmark, like an earlier release's.
func TestFalseNewsOfAnUnmarkedVersionIsOverruledOnlyIfItCannotBeTrue(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.MayBreak("survives/needless-conflict", "the owner writes over a version that forged news has made up").Exactly(1)
	first, v := s.Get(colleague, note), s.newSpeaker()
	s.spreadRumour(v, item.Version(first.Version)+1<<30)
	if s.RunFor(55 * time.Second); s.Get(colleague, note).Digest != first.Digest {
		t.Error("the note has another text")
	}

	// From before the start, it may be of an edit that an old disk has forgotten.
	s.spreadRumourWith(v, item.Version(first.Version)+1<<31, 0, s.Now()+time.Minute)
	s.RunFor(2 * time.Minute)
	s.Expect(s.peek(colleague, note), record.OnlyOlder)
	s.expectToRead(s.Expect(s.Edit(owner, note), record.Saved), owner, colleague)
}

func TestFalseNewsDoesNotPutAnOldTextAboveAForgottenEdit(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	latest := s.forgetEditOutOfReach()
	s.RunFor(time.Minute)
	s.spreadRumour(s.newSpeaker(), item.Version(latest.Version)+1<<30)
	s.RunFor(2 * time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.NoHolder, record.OnlyOlder)
	s.walk(camp, backup)
	s.expectToRead(latest, owner, colleague)
}

// Bug 2000.
func TestFalseNewsOfASignedWritesNumberDoesNotSaveIt(t *testing.T) {
	t.Parallel()
	t.Run("with another hallmark", func(t *testing.T) { lieOfASignedWrite(t, false) })
	t.Run("with the one that was overheard", func(t *testing.T) { lieOfASignedWrite(t, true) })
}

func lieOfASignedWrite(t *testing.T, overheard bool) {
	s := begin(t, crew(4, 5000))
	s.Save(owner, note)
	last, v := s.Get(colleague, note).ReadResult.Sealed, s.newSpeaker()
	var signed item.Version
	s.Drop = func(frame medium.Delivery, _ int) bool {
		_, messages := s.open(frame.Bytes)
		for kind, payload := range wire.Messages(messages) {
			if m := holding.ReadHead(0, payload); kind == wire.Custody && m.Op == holding.OpOffer {
				m.Fixed(8) // the ticket
				signed = holding.ReadVersion(&m.Reader)
			}
		}
		return signed > last.Version && frame.From == owner
	}
	write := s.Edit(owner, note)
	s.Within(time.Second, "it is offered", func() bool { return signed > last.Version })
	hallmark := last.Hallmark()
	if overheard {
		hallmark = s.Identities[owner].Hallmark(last.Key(), signed)
	}
	s.spreadRumourWith(v, signed, hallmark, 0)
	s.Expect(write, record.Unconfirmed)
	s.Drop = nil
	s.RunFor(time.Minute)
	if read := s.Await(s.Read(colleague, colleague, note)); read.Digest != write.Digest {
		t.Errorf("a minute later a read ends %v", read.Outcome)
	}
	s.End()
}
