package stories

import (
	"math"
	"sort"
	"testing"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// deleteAtTheTop has a finder delete the note under the highest version that others accept of its key.
func (s story) deleteAtTheTop(v *speaker, finder *identity.Identity) {
	deletion := func(below int) *item.Sealed {
		return finder.Seal(item.Commit{Name: s.Items[note].Name, Version: item.MaxVersion - item.Version(below), Type: district.ContentType, Deleted: true}, nil)
	}
	const deletionForm = 2
	var notice wire.Writer
	notice.Uint(1 + deletionForm)
	notice.Bytes(deletion(sort.Search(int(min(item.MaxVersion, math.MaxInt)), func(below int) bool { return s.Identities[backup].Verify(deletion(below)) == nil })).Bytes)
	notice.Age(0, time.Second)
	s.MayBreak("whole/never-written", "the deletion is forged with the owner's key").AtLeast(1)
	v.say(wire.Notices, notice)
	s.RunFor(5 * time.Second)
	s.Expect(s.Read(colleague, colleague, note), record.Deleted)
}

func TestAReplacementWritesAboveWhateverTheFinderHasSigned(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	v := b.newSpeaker()
	b.Play(owner, scenario.Kill)
	b.deleteAtTheTop(v, b.Identities[owner])
	b.OnSend = nil
	b.revoke(owner, colleague)
	b.awaitRevocation(10*time.Second, backup, colleague, newcomer)
	b.replace(owner, owner)
	b.RunFor(time.Minute)
	write := b.Save(owner, note)
	b.Play(backup, scenario.Kill, scenario.Start)
	b.RunFor(10 * time.Second)
	b.expectToRead(write, owner, backup, colleague)
}

// A wiped device has only its identity file, so it is just like one that has never heard.
func TestWhatAWipedDeviceTakesFromAFinderErasesNothing(t *testing.T) {
	t.Parallel()
	for name, deletes := range map[string]bool{"a deletion": true, "an edit": false} {
		t.Run(name, func(t *testing.T) {
			b := begin(t, crew(4, 5000)).withBase()
			t.Cleanup(b.Close)
			const why = "what a revoked key writes over is kept as displaced, and the records show no revocation"
			b.MayBreak("survives/needless-conflict", why).Exactly(1)
			write := b.Save(owner, note)
			b.walk(hill, owner)
			b.revoke(owner, colleague)
			b.awaitRevocation(10*time.Second, backup, colleague, newcomer)
			b.Play(newcomer, scenario.Kill, scenario.Wipe)
			b.walk(hill, newcomer)
			b.Play(newcomer, scenario.Start)
			b.RunFor(15 * time.Second)
			if deletes {
				b.MayBreak("converged/not-erased", why).Exactly(2)
				b.Expect(b.Delete(owner, owner, note), record.Saved)
			} else {
				b.Save(owner, note)
			}
			b.Play(owner, scenario.Kill)
			b.walk(camp, newcomer)
			b.awaitRevocation(10*time.Second, newcomer)
			expectKept := func(devices ...int) {
				t.Helper()
				b.RunFor(time.Minute)
				b.expectFlag(true, note, devices...)
				if holders := b.Holders(note, write.Version); len(holders) < 2 {
					t.Errorf("the record is on devices %v", holders)
				}
				for _, device := range devices {
					if told := b.peek(device, note).ReadResult.Displaced; told != item.Version(write.Version) {
						t.Errorf("device %d tells of displaced version %d", device, told)
					}
				}
			}
			b.Play(owner, scenario.Wipe)
			expectKept(backup, colleague, newcomer)
			b.replace(owner, owner)
			b.walk(camp, owner)
			b.Play(backup, scenario.Kill, scenario.Start)
			expectKept(owner, backup, colleague, newcomer)
		})
	}
}

// Until the revocation it is the owner's own deletion, which is promised to erase.
func TestADeletionFromBeforeTheRevocationErasesAndIsFlagged(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	write := b.Save(owner, note)
	b.Expect(b.Delete(owner, owner, note), record.Saved)
	b.RunFor(10 * time.Second)
	b.revoke(owner, colleague)
	b.RunFor(10 * time.Second)
	b.expectFlag(true, note, backup, colleague, newcomer)
	if holders := b.Holders(note, write.Version); len(holders) > 0 {
		t.Errorf("the record is still on devices %v", holders)
	}
}

func TestFalseNewsIsAnsweredWithinAMinute(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	write, v := s.Save(owner, note), s.newSpeaker()
	s.RunFor(time.Minute)
	s.spreadRumour(v, item.Version(write.Version)+1<<30)
	s.RunFor(time.Minute)
	if read := s.Await(s.Read(colleague, colleague, note)); read.Digest != write.Digest {
		t.Errorf("the note is still unreadable: %v", read.Outcome)
	}
}

func TestFalseNewsIsAnsweredByAnOwnerThatHasRestarted(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	write, v := s.Save(owner, note), s.newSpeaker()
	s.Play(owner, scenario.Kill, scenario.Start)
	s.RunFor(time.Minute)
	s.spreadRumour(v, item.Version(write.Version)+1<<30)
	s.RunFor(time.Minute)
	if read := s.Await(s.Read(colleague, colleague, note)); read.Digest != write.Digest {
		t.Errorf("the note is still unreadable: %v", read.Outcome)
	}
}

func TestAListFromAnOlderFolderNamesTheSpareThatItMisses(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	b.Play(owner, scenario.Kill)
	b.revoke(owner, colleague)
	b.awaitRevocation(10*time.Second, backup, colleague, newcomer)
	b.replace(owner, owner)
	b.Node(colleague).NoteDevices(b.Clock(colleague), false) // as a real device does every few seconds
	b.Play(owner, scenario.Kill)
	b.RunFor(15 * time.Second)
	b.Play(colleague, scenario.Kill, scenario.Start)

	lost := b.Identities[owner].Device
	revocation, err := b.incident.Revoke(b.Identities[backup].Device)
	revocation.Unreplaced = revocation.Devices()
	outcome, _ := b.Node(colleague).Revoke(b.Clock(colleague), revocation)
	if err != nil || !outcome.Fresh || len(outcome.Replaced) != 1 || outcome.Replaced[0] != lost+"/2" {
		t.Errorf("it says %+v, %v", outcome, err)
	}
}
