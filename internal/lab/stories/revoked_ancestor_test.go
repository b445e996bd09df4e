package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
)

// Bug 1441. A far site has an outdated copy, which the revocation turns into a backup.
func TestALostDevicesEarlierVersionIsNoConflictAtACouriersSite(t *testing.T) {
	for name, spareWrites := range map[string]bool{"under its edit": false, "under its spare's write": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := crew(3, 1000)
			far := addCrew(sc, 2, hill)
			b := begin(t, sc).withBase()
			carry := func() {
				s, age, _ := b.Node(backup).Export(b.Clock(backup), b.Owner(note), b.Items[note].Name)
				if _, err := b.Node(far[0]).Import(b.Clock(far[0]), s.Bytes, age, core.Accepted); err != nil {
					t.Fatal(err)
				}
				b.RunFor(time.Minute)
			}
			first := b.Save(owner, note)
			b.expectToRead(first, backup)
			carry()
			b.expectToRead(b.Save(owner, note), backup)
			b.Play(owner, scenario.Kill, scenario.Wipe)
			b.revoke(owner, backup)
			b.revoke(owner, far[0])
			if b.RunFor(6 * time.Minute); spareWrites {
				b.replace(owner, owner)
				b.RunFor(time.Minute)
				b.expectToRead(b.Save(owner, note), backup)
			}
			carry()
			for _, device := range far {
				if l := b.listing(device, note); uint64(l.Displaced) != first.Version || l.Conflict {
					t.Errorf("device %d tells of version %d, as a conflict: %v", device, l.Displaced, l.Conflict)
				}
			}
		})
	}
}
