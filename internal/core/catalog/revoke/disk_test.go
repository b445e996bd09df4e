package revoke

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
)

// shareKey reports whether one device can open what another sends.
func shareKey(from, to *Guard) bool {
	_, _, ok := to.Cipher.Open(new([wire.MaxFrameBytes]byte), from.Cipher.Seal(0, []byte{byte(wire.Custody), 1, 0}))
	return ok
}

func TestARevocationOutlivesTheLossOfAnyOneFile(t *testing.T) {
	for _, harm := range []func(*fake.Disk, string) bool{(*fake.Disk).Lose, (*fake.Disk).Damage} {
		l, folder := newLobby(), fake.NewPool().NewDisk(0)
		bo, finder := l.enrol("bo"), l.join(l.enrol("ada"))
		must(0, l.joinOn(folder, bo).Take(0, must(l.Revoke("ada"))))
		for _, file := range must(folder.List()) {
			folder.Crash()
			harm(folder, file.Name)
			if g := l.joinOn(folder, bo); !slices.Equal(g.List().Devices(), []string{"ada"}) || shareKey(g, finder) {
				t.Errorf("without %s it has revoked %q", file.Name, g.List().Devices())
			}
		}
	}
}

func TestADeviceWhoseDiskWasFullTrustsNobodyUntilItHasTheListAgain(t *testing.T) {
	l, folder := newLobby(), fake.NewPool().NewDisk(0)
	bo, cy, ada := l.enrol("bo"), l.enrol("cy"), l.enrol("ada")
	earlier, revocation := must(l.Revoke("di")), must(l.Revoke("ada"))
	finder, g := l.join(ada), l.joinOn(folder, bo)
	must(0, finder.Take(0, earlier))
	folder.SetFull(true)
	must(0, g.Take(0, revocation))
	folder.Crash()
	folder.SetFull(false)

	l.guards = []*Guard{finder}
	g = l.joinOn(folder, bo)
	if l.runFor(time.Second); shareKey(g, finder) || len(g.Risks(l.now)) == 0 {
		t.Fatalf("it lets the revoked device in, or does not say why it is alone: %q", g.Risks(l.now))
	}
	sound := l.join(cy)
	must(0, sound.Take(l.now, revocation))
	if l.runFor(2 * time.Second); !shareKey(g, sound) || len(g.Risks(l.now)) > 0 {
		t.Errorf("it is still alone: %q", g.Risks(l.now))
	}
}
