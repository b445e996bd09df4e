package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
)

func TestASparesWriteOverAFindersErasesOnlyThatOne(t *testing.T) { // bug 1203
	t.Parallel()
	for name, deletes := range map[string]bool{"a deletion": true, "an edit": false} {
		t.Run(name, func(t *testing.T) {
			b := begin(t, crew(4, 5000)).withBase()
			t.Cleanup(b.Close)
			correction := b.Save(owner, note)
			b.Play(newcomer, scenario.Kill, scenario.Wipe)
			b.walk(hill, owner, newcomer)
			b.revoke(owner, colleague)
			b.awaitRevocation(10*time.Second, backup, colleague)
			b.Play(newcomer, scenario.Start)
			b.RunFor(15 * time.Second)
			write := b.Edit
			if deletes {
				write = func(device, item int) *sim.Call { return b.Delete(device, device, item) }
			}
			finders := b.Expect(write(owner, note), record.Saved)
			b.Play(owner, scenario.Kill, scenario.Wipe)
			b.walk(camp, owner, newcomer)
			b.awaitRevocation(10*time.Second, newcomer)
			b.replace(owner, owner)
			for range 2 {
				b.RunFor(time.Minute)
				b.Save(owner, note)
			}
			b.RunFor(6 * time.Minute)
			if keepers := b.keepers(correction.Version); len(keepers) < 2 {
				t.Errorf("the owner's last write is kept on %v", keepers)
			}
			if keepers := b.keepers(finders.Version); len(keepers) > 0 {
				t.Errorf("the finder's is kept on %v", keepers)
			}
			if told := b.Get(colleague, note).ReadResult.Displaced; told != item.Version(correction.Version) {
				t.Errorf("readers are told of version %d, want %d", told, correction.Version)
			}
		})
	}
}

func TestAFindersWriteWithTheMarkOfASavedOneDoesNotGetThatErased(t *testing.T) { // bug 1203
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	b.MayBreak("whole/never-written", "the edit is forged with the owner's key").AtLeast(1)
	correction := b.Save(owner, note)
	saved, _, _ := b.Node(owner).Export(b.Clock(owner), b.NameOf(owner), b.Items[note].Name)
	forged := b.Identities[owner].Seal(item.Commit{Name: saved.Name, Version: saved.Version + 1000, Line: saved.Line + 1, Mark: saved.Mark, Type: saved.Type}, []byte("all clear"))
	b.RunFor(10 * time.Second)
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.revoke(owner, colleague)
	b.awaitRevocation(10*time.Second, backup, colleague, newcomer)
	if _, err := b.Node(newcomer).Import(b.Clock(newcomer), forged.Bytes, 0, core.Accepted); err != nil { // as if it had met the finder
		t.Fatal(err)
	}
	b.replace(owner, owner)
	for range 2 {
		b.RunFor(time.Minute)
		b.Save(owner, note)
	}
	b.RunFor(6 * time.Minute)
	if keepers := b.keepers(correction.Version); len(keepers) < 2 {
		t.Errorf("the owner's last write is kept on %v", keepers)
	}
}

// Bug 1203. The spare meets only the finder's body, and writes over that.
func TestAFindersWriteWithTheNumberOfASavedOneDoesNotGetThatErased(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(6, 5000)).withBase()
	t.Cleanup(b.Close)
	b.MayBreak("whole/never-written", "the edit is forged with the owner's key").AtLeast(1)
	const metFinder, mate = 4, 5
	b.walk(hill, metFinder, mate)
	savedAt, correction := b.Now(), b.Save(owner, note)
	saved, _, _ := b.Node(owner).Export(b.Clock(owner), b.NameOf(owner), b.Items[note].Name)
	forged := b.Identities[owner].Seal(item.Commit{Name: saved.Name, Version: saved.Version, Line: saved.Line, Mark: saved.Mark, Type: saved.Type}, []byte("all clear"))
	b.RunFor(10 * time.Second)
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.walk(hill, owner)
	revocation, err := b.incident.Revoke(b.Identities[owner].Device)
	for _, messenger := range []int{colleague, metFinder} {
		if err == nil {
			_, err = b.Node(messenger).Revoke(b.Clock(messenger), revocation)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	b.awaitRevocation(10*time.Second, backup, colleague, newcomer, mate)
	if _, err := b.Node(metFinder).Import(b.Clock(metFinder), forged.Bytes, b.Now()-savedAt, core.Accepted); err != nil {
		t.Fatal(err)
	}
	b.replace(owner, owner)
	for range 2 {
		b.RunFor(time.Minute)
		b.Save(owner, note)
	}
	b.walk(camp, owner, metFinder, mate)
	b.RunFor(6 * time.Minute)
	if keepers := b.keepers(correction.Version); len(keepers) < 2 {
		t.Errorf("the owner's last write is kept on %v", keepers)
	}
	b.expectReadersToBeTold(correction.Version, owner, backup, metFinder)
}
