package stories

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// base has the keys of a story's incident.
type base struct {
	story
	incident *identity.Incident
}

func (s story) withBase() base {
	incident, err := identity.NewIncident("lab", rand.NewChaCha8(s.Secret("keys", 0, 0)))
	if err != nil || incident.ID != s.Identities[0].IncidentID {
		s.T.Fatalf("these are not the story's keys: %v", err)
	}
	return base{s, incident}
}

// revoke gives one device the file that revokes another.
func (b base) revoke(lost, messenger int) {
	revocation, err := b.incident.Revoke(b.Identities[lost].Device)
	if err == nil {
		_, err = b.Node(messenger).Revoke(b.Clock(messenger), revocation)
	}
	if err != nil {
		b.T.Fatal(err)
	}
}

func (b base) replace(lost, spare int) {
	id, err := b.incident.Enroll(b.Identities[lost].Device, rand.NewChaCha8([32]byte{}))
	if err != nil {
		b.T.Fatal(err)
	}
	b.restartAs(spare, id)
}

// awaitRevocation waits until the devices have all that base has revoked, and returns how long that took.
func (b base) awaitRevocation(limit time.Duration, devices ...int) time.Duration {
	b.T.Helper()
	began := b.Now()
	b.Within(limit, "they have the revocation", func() bool {
		return !slices.ContainsFunc(devices, func(d int) bool { return !slices.Equal(b.Status(d).Revoked, b.incident.Revocation.Revoked) })
	})
	return b.Now() - began
}

func (b base) expectFlag(want bool, number int, devices ...int) {
	b.T.Helper()
	for _, device := range devices {
		read := b.Expect(b.Read(device, device, number), record.OK, record.Deleted)
		listed := b.Node(device).List(b.Clock(device), core.Query{Prefix: b.Items[number].Name, WithDeleted: true}).Items[0]
		if read.ReadResult.Revoked != want || listed.Revoked != want {
			b.T.Errorf("on device %d, item %d is flagged %v when read and %v when listed", device, number, read.ReadResult.Revoked, listed.Revoked)
		}
	}
}

func upTo(first, end int) (devices []int) {
	for device := first; device < end; device++ {
		devices = append(devices, device)
	}
	return devices
}

func TestNothingIsSentForRevocationsUntilThereIsOne(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.restartAs(newcomer, enrolElsewhere(t, "stranger"))
	cipher, frames := wire.NewCipher(s.Identities[owner].RadioKey, 0, 0), 0
	s.OnSend = func(_ int, frame core.Frame) {
		frames++
		if _, _, inLobby := cipher.OpenLobby(new([wire.MaxFrameBytes]byte), frame.Bytes); inLobby {
			t.Error("a frame went to the lobby")
		}
	}
	if s.RunFor(time.Minute); frames == 0 {
		t.Error("no frame was sent at all")
	}
}

func TestARevokedDeviceIsShutOutAndItsDiskCountsAsLost(t *testing.T) {
	t.Parallel()
	sc := crew(5, 5000, 5000)
	sc.Items[1].Owner = backup // which has its backup on the device that is lost
	b := begin(t, sc).withBase()
	t.Cleanup(b.Close)
	write, sound := b.Save(owner, note), upTo(backup, 5)
	b.revoke(owner, newcomer)
	b.awaitRevocation(2*time.Second, upTo(0, 5)...)

	b.RunFor(time.Second)
	oldKey := wire.NewCipher(b.Identities[owner].RadioKey, 0, 0)
	b.OnSend = func(device int, frame core.Frame) {
		if _, _, opens := oldKey.Open(new([wire.MaxFrameBytes]byte), frame.Bytes); opens {
			t.Errorf("at %v, device %d still uses the old key", b.Now(), device)
		}
	}
	b.Within(time.Minute, "both items are on two sound devices", func() bool {
		return !slices.ContainsFunc([]int{0, 1}, func(number int) bool {
			return len(slices.DeleteFunc(b.Holders(number, b.knows(backup, number)), func(d int) bool { return d == owner })) < 2
		})
	})
	b.Expect(b.Delete(owner, owner, note), record.NotSaved)
	b.Play(colleague, scenario.Kill, scenario.Start)
	b.Play(owner, scenario.Kill, scenario.Start)
	b.RunFor(10 * time.Second)
	b.Expect(b.Edit(owner, note), record.NotSaved)
	b.expectUntouched(write, sound...)
	b.expectFlag(true, note, sound...)
	b.expectFlag(false, 1, sound...)
	b.Save(backup, 1)
}

func TestAThiefWhoIgnoresTheRevocationChangesNothing(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	write := b.Save(owner, note)
	b.Play(owner, scenario.Kill)
	deletion := b.Identities[owner].Seal(item.Commit{Name: b.Items[note].Name, Version: item.Version(write.Version + 1), Deleted: true}, nil)
	v := b.newSpeaker()
	b.OnSend = nil // it will be unable to listen
	b.revoke(owner, backup)
	b.awaitRevocation(2*time.Second, backup, colleague, newcomer)
	b.RunFor(time.Second)

	refused := b.Status(colleague).Counters["frames_foreign"]
	if b.spreadRumour(v, deletion.Version); b.Status(colleague).Counters["frames_foreign"] == refused {
		t.Error("a frame under the old key was opened")
	}
	if _, err := b.Node(colleague).Import(b.Clock(colleague), deletion.Bytes, 0); !errors.Is(err, core.ErrRevoked) {
		t.Errorf("importing its deletion: %v", err)
	}
	b.RunFor(10 * time.Second)
	b.expectUntouched(write, backup, colleague, newcomer)

	// What a device holds already is no news, so an export from before the loss still imports.
	held, _, _ := b.Node(backup).Export(b.Clock(backup), b.Owner(note), b.Items[note].Name)
	if fresh, err := b.Node(colleague).Import(b.Clock(colleague), held.Bytes, 0); fresh || err != nil {
		t.Errorf("importing a held version: %v, %v", fresh, err)
	}
}

func TestAnIslandThatWasAwayCatchesUpAndKeepsWhatItHadAccepted(t *testing.T) {
	t.Parallel()
	const secondLoss, messenger, laggard = 4, 5, 6
	b := begin(t, crew(7, 5000, 5000)).withBase()
	t.Cleanup(b.Close)
	b.walk(harbour, owner, backup, colleague)
	b.revoke(owner, newcomer)
	b.awaitRevocation(2*time.Second, messenger, laggard)
	b.walk(hill, laggard) // it stays on the second key
	b.revoke(secondLoss, messenger)
	write := b.Save(owner, note)
	b.Expect(b.Delete(owner, owner, 1), record.Saved)

	b.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
	b.walk(camp, owner, backup, colleague, laggard)
	sound := []int{backup, colleague, newcomer, messenger, laggard}
	b.awaitRevocation(0, sound...)
	b.RunFor(30 * time.Second)
	b.expectToRead(write, sound...)
	b.Expect(b.Read(messenger, messenger, 1), record.Deleted)
	b.expectFlag(true, note, sound...)
	b.expectFlag(true, 1, sound...)
	b.Expect(b.Edit(owner, note), record.NotSaved)
}

func TestAReplacementIsNoTwinAndTakesOverTheItems(t *testing.T) {
	t.Parallel()
	const spare = 4
	b := begin(t, crew(5, 5000, 5000)).withBase()
	t.Cleanup(b.Close)
	b.MayBreak("converged/still-serving", "a revoked device runs on beside the others, who tell it nothing", owner).Exactly(1)
	first := b.Save(owner, note)
	if _, err := b.incident.Revoke(b.Owner(note)); err != nil {
		t.Fatal(err)
	}
	b.replace(owner, spare) // its identity file is all that tells the others
	b.awaitRevocation(0, upTo(0, 5)...)
	b.Within(time.Minute, "the replacement has the items", func() bool {
		return slices.Contains(b.Holds(spare, note), first.Version) && len(b.Holds(spare, 1)) > 0
	})
	second := b.Save(spare, note)
	b.RunFor(30 * time.Second)
	b.expectToRead(second, backup, colleague, spare)
	b.expectFlag(false, note, backup, colleague, spare)
	b.expectFlag(true, 1, backup, colleague, spare)
	if status := b.Status(spare); len(status.Risks)+len(status.Displaced) > 0 {
		t.Errorf("the replacement reports %q and %v", status.Risks, status.Displaced)
	}

	// A replacement can be lost too.
	b.revoke(spare, backup)
	b.replace(spare, newcomer)
	b.RunFor(30 * time.Second)
	b.Expect(b.Edit(spare, note), record.NotSaved)
	b.expectFlag(true, note, colleague)
	third := b.Save(newcomer, note)
	b.RunFor(30 * time.Second)
	b.expectToRead(third, colleague)
	b.expectFlag(false, note, colleague)
}

func TestAReplacementsWriteEndsAboveAThiefsLaterOne(t *testing.T) {
	t.Parallel()
	const spare = 4
	b := begin(t, crew(5, 5000)).withBase()
	t.Cleanup(b.Close)
	b.walk(harbour, owner, colleague)
	b.revoke(owner, backup)
	b.replace(owner, spare)
	b.RunFor(30 * time.Second)
	write := b.Save(spare, note)
	b.RunFor(30 * time.Second)
	b.Play(spare, scenario.Kill, scenario.Start)
	b.Expect(b.Delete(owner, owner, note), record.Saved)
	b.walk(camp, colleague)
	b.RunFor(time.Minute)
	b.expectToRead(write, backup, colleague, newcomer, spare)
}

func TestARevocationCrossesBusyHops(t *testing.T) {
	t.Parallel()
	const devices, crewSize = 9 * 8, 8
	sc := simtest.Row(devices, 0, slices.Repeat([]int{100_000}, 40)...)
	b := story{simtest.Begin(t, sc)}.withBase()
	t.Cleanup(b.Close)
	for device := range devices {
		b.Place(device, beside(camp, 9*(device/crewSize)))
	}
	b.RunFor(20 * time.Second)
	for device := range devices {
		for item := range 10 {
			b.ReadPatiently(device, (device+item)%len(sc.Items))
		}
	}
	b.RunFor(5 * time.Second)
	b.revoke(devices-1, 0)
	t.Log("8 hops took", b.awaitRevocation(15*time.Second, upTo(0, devices-1)...))
}

func TestARevocationReachesACrowd(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices = 200
	b := story{simtest.Begin(t, simtest.Row(devices, 0.4, 100))}.withBase()
	t.Cleanup(b.Close)
	b.RunFor(20 * time.Second)
	b.revoke(devices-1, 0)
	t.Log("it took", b.awaitRevocation(30*time.Second, upTo(0, devices-1)...))
}
