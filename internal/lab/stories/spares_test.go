package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
)

const spare = 4

// replaceUnheard gives the owner a spare, while the newcomer is away with the finder and does not hear of it.
func replaceUnheard(t *testing.T) base {
	b := begin(t, crew(5, 5000)).withBase()
	t.Cleanup(b.Close)
	b.walk(hill, owner, newcomer)
	b.revoke(owner, colleague)
	b.awaitRevocation(10*time.Second, backup, colleague, spare)
	b.replace(owner, spare)
	b.RunFor(time.Minute)
	return b
}

// editAsFinder has the revoked owner write, ten seconds from now, and stop.
func (b base) editAsFinder() {
	b.RunFor(10 * time.Second)
	b.Save(owner, note)
	b.Play(owner, scenario.Kill)
}

func (b base) expectAboveFinders(t testing.TB, write *sim.Call) {
	b.walk(camp, newcomer)
	b.RunFor(time.Minute)
	if b.Get(colleague, note).Digest != write.Digest {
		t.Error("the finder's version is on top")
	}
}

func TestASparesWriteStaysAboveAFindersLaterOne(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]scenario.FaultKind{
		"restarted": {scenario.Kill, scenario.Start},
		"wiped":     {scenario.Kill, scenario.Wipe, scenario.Start},
	} {
		t.Run(name, func(t *testing.T) {
			b := replaceUnheard(t)
			write := b.Save(spare, note)
			b.editAsFinder()
			b.Play(spare, faults...)
			b.RunFor(time.Minute)
			b.expectAboveFinders(t, write)
		})
	}
}

// repeatOnWipedSpare saves a write whose first sending never arrived, and came before a finder's edit.
func (b base) repeatOnWipedSpare(keyPrefix string) *sim.Call {
	sentAt, sentOver := b.Now(), b.Get(spare, note).Version
	b.editAsFinder()
	b.Play(spare, scenario.Kill, scenario.Wipe, scenario.Start)
	b.RunFor(time.Minute)
	repeat := b.Edit(spare, note)
	repeat.WriteRequest.First, repeat.WriteRequest.IdempotencyKey = false, keyPrefix+repeat.WriteRequest.IdempotencyKey
	repeat.WriteRequest.RepeatAfter, repeat.WriteRequest.SentOver = b.Now()-sentAt, item.Version(sentOver)
	b.SentBefore(repeat, b.Now()-sentAt)
	return b.Expect(repeat, record.Saved)
}

func TestARepeatWhoseKeyWasMadeForASpareStaysAboveAFindersLaterWrite(t *testing.T) { // bug 1445
	t.Parallel()
	b := replaceUnheard(t)
	b.expectAboveFinders(t, b.repeatOnWipedSpare(b.Identities[spare].KeyPrefix()))
}

// The new disk cannot tell that this key's first sending came after the takeover.
func TestARepeatOnAWipedSpareIsInConflictWithAFindersLaterWrite(t *testing.T) {
	t.Parallel()
	b := replaceUnheard(t)
	repeat := b.repeatOnWipedSpare("")
	b.walk(camp, newcomer)
	b.RunFor(time.Minute)
	for _, device := range []int{spare, colleague, newcomer} {
		if read := b.Get(device, note).ReadResult; !read.Conflict || uint64(read.Displaced) != repeat.Version {
			t.Errorf("device %d tells of version %d, want %d; as a conflict: %v", device, read.Displaced, repeat.Version, read.Conflict)
		}
	}
	if b.expectFlag(true, note, spare, colleague); len(b.keepers(repeat.Version)) < 2 {
		t.Errorf("the repeat is kept on %v", b.keepers(repeat.Version))
	}
	for range 30 { // bug 831
		b.RunFor(10 * time.Second)
		b.Play(colleague, scenario.Kill, scenario.Wipe, scenario.Start)
		if !b.Get(colleague, note).ReadResult.Conflict {
			t.Error("the first read on an empty disk tells of no conflict")
		}
	}
}

// The owner has lost its disk between two writes, and with its slow clock the later has the lower number.
func TestALostDevicesWriteKeepsItsFlagWhenASpareSignsItAgain(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	b.walk(hill, newcomer)
	earlier := b.Save(owner, note)
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
	b.setClock(owner, -time.Hour)
	b.walk(hill, owner)
	b.Play(owner, scenario.Start)
	b.RunFor(30 * time.Second)
	later := b.Save(owner, note)
	b.Play(owner, scenario.Kill)
	b.setClock(owner, 0)
	b.revoke(owner, colleague)
	b.walk(camp, owner, newcomer)
	b.replace(owner, owner)
	b.RunFor(2 * time.Minute)
	if later.Version > earlier.Version {
		t.Fatal("nothing needs to be signed again")
	}
	b.expectToRead(later, owner, colleague)
	b.expectFlag(true, note, owner, colleague)
}
