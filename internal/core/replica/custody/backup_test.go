package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestALostBackupIsMadeAgain(t *testing.T) {
	for name, lose := range map[string]func(*member){
		"wiped":       (*member).wipe,
		"rolled back": func(d *member) { d.kill(); d.disk.Rollback(); d.start() },
		"damaged": func(d *member) {
			files, err := store.BodyFiles(d.disk)
			d.crew.must(err)
			d.disk.Damage(files[0].Name)
		},
	} {
		for victim := range 2 {
			t.Run(name, func(t *testing.T) {
				c := newCrew(t, 1, 3)
				c.devices[victim].disk.Snapshot()
				c.devices[0].save("note", "one")
				c.run(10 * time.Second)
				lose(c.devices[victim])
				c.run(15 * time.Second)
				c.expectHolders(store.Pinned, "one", 0, 1)
			})
		}
	}
}

func TestARepairLeavesAPeerThatGetsNowhere(t *testing.T) {
	for name, fail := range map[string]func(*member){
		"it never pulls":  func(d *member) { d.mum = true },
		"it falls silent": func(d *member) { d.unheard, d.crew.lose = true, func(m sent) bool { return m.from == d } },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner := c.devices[0]
			owner.save("note", "one")
			c.run(10 * time.Second)
			owner.wipe()
			owner.stalled = true
			for len(owner.pulls) == 0 {
				owner.wanted = nil
				c.step()
			}
			c.run(time.Second)
			fail(owner)
			c.run(14 * time.Second)
			if held := c.devices[2].Shelf.Bodies(); len(held) != 1 {
				t.Errorf("after 15 s, the third device has %d backups", len(held))
			}
		})
	}
}

func TestABackupThatIsPlacedAgainBeforeItsLossIsNoticedStays(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.devices[0].save("note", "one")
	d := c.devices[1]
	b, s := d.Shelf.Bodies()[0], d.head(0)
	files, err := store.BodyFiles(d.disk)
	c.must(err)
	d.disk.Damage(files[0].Name)
	c.must(d.Shelf.Install(b, life.Place, s))
	d.NoticeDamage()
	c.expectHolders(store.Pinned, "one", 0, 1)
}

func TestADamagedBackupThatHasNoPartnerTellsItsOwner(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.devices[0].save("note", "one")
	c.run(30 * time.Second)
	d := c.devices[1]
	d.Partners.Orphan(d.Shelf.Bodies()[0]) // as after a twin's word, while the owner still counts on it
	files, err := store.BodyFiles(d.disk)
	c.must(err)
	d.disk.Damage(files[0].Name)
	d.head(0)
	c.run(30 * time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1)
}

func TestOutOfReachIsNotLostUntilHalfAnHour(t *testing.T) {
	c := newCrew(t, 1, 3)
	c.devices[0].save("note", "one")
	c.run(10 * time.Second)
	c.devices[1].island = 1
	c.run(20 * time.Minute)
	c.devices[0].restart()
	c.run(9 * time.Minute)
	if partner := c.devices[0].HeldOf(item.KeyOf("device0", "note")).Partner; partner != c.devices[1].Self {
		t.Errorf("its partner is %v already", partner)
	}
	c.run(2 * time.Minute)
	if partner := c.devices[0].HeldOf(item.KeyOf("device0", "note")).Partner; partner != c.devices[2].Self {
		t.Errorf("its partner is still %v", partner)
	}
	c.expectHolders(store.Pinned, "one", 0, 1, 2)

	c.devices[1].island = 0
	c.run(7 * time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)

	// A fifth holder is one too many.
	c.join("fourth")
	c.join("fifth")
	c.devices[1].island, c.devices[2].island, c.devices[4].island = 1, 2, 2
	c.run(35 * time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1, 2, 3, 4)
	c.devices[1].island, c.devices[2].island, c.devices[4].island = 0, 0, 0
	c.run(7 * time.Minute)
	if got := c.holders(store.Pinned, "one"); len(got) != 4 {
		t.Errorf("after the return it is pinned on %v", got)
	}
}

func TestASurplusBackupStaysWhileTheOtherIsSilent(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, partner, claimant := c.devices[0], c.devices[1], c.devices[2]
	owner.save("note", "one")
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1)
	surplus := func() bool {
		return owner.Auditor.IsSurplus(owner.HeldOf(item.KeyOf(owner.id.Device, "note")), claimant.Self)
	}
	for _, third := range []item.DeviceID{c.devices[3].Self, item.IDOf("of another crew")} {
		if owner.Auditor.IsSurplus(owner.Shelf.Bodies()[0], third) {
			t.Error("a third holder would go")
		}
	}
	if !surplus() {
		t.Error("a fourth holder would stay beside a partner that is at hand")
	}
	partner.kill()
	if c.run(15 * time.Second); surplus() {
		t.Error("a fourth holder would go, though the partner may have lost its disk")
	}
}

func TestNewsAloneReleasesNoBackup(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	owner.save("note", "one")
	c.devices[1].island = 1
	owner.save("note", "two")
	owner.island, c.devices[1].island = 1, 0
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "one", 1)
	owner.island = 0
	c.run(10 * time.Second)
	c.expectHolders(store.Pinned, "one")
}

func TestTheLatestSaveEndsOnTop(t *testing.T) {
	for name, story := range map[string]struct {
		skew    time.Duration
		restart bool
	}{
		"right clock":              {},
		"slow clock":               {skew: -time.Hour},
		"slow clock and a restart": {skew: -time.Hour, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 1, 3)
			owner := c.devices[0]
			c.devices[2].island = 1
			earlier := owner.save("note", "earlier")
			c.run(10 * time.Second)
			owner.island, owner.skew = 1, story.skew
			owner.wipe()
			owner.save("note", "later")
			if story.restart {
				owner.restart()
			}
			c.devices[1].island = 1
			c.run(30 * time.Second)
			if s := owner.head(0); string(s.Body()) != "later" || s.Version <= earlier {
				t.Errorf("the owner holds %q as version %d, after %d", s.Body(), s.Version, earlier)
			}
			c.expectHolders(store.Pinned, "later", 0, 2)
			if status := c.devices[1].Status(); len(status.Displaced) != 1 || status.Displaced[0].Version != earlier {
				t.Errorf("the earlier save's backup reports %+v", status)
			}
		})
	}
}

func TestDiscardTakesOnlyADisplacedBodyThatHasBeenReplaced(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	version := owner.save("note", "one")
	discard := func() bool {
		found, err := owner.Discard(0, version)
		c.must(err)
		return found
	}
	if discard() {
		t.Fatal("a pinned body was discarded")
	}
	held, _ := owner.Store.Held(0)
	held.Role = store.Displaced
	if owner.Shelf.Update(held); discard() {
		t.Fatal("the highest version was discarded")
	}
	if owner.Store.Raise(0, version+1, 0, 3, 0); !discard() || owner.Store.UsedBytes() != 0 {
		t.Errorf("%d bytes are still in use", owner.Store.UsedBytes())
	}
}

func TestAnOldDiskDoesNotBringAnOldBodyBack(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "one")
	owner.disk.Snapshot()
	owner.save("note", "two")
	owner.kill()
	owner.disk.Rollback()
	owner.skew = -time.Hour
	owner.start()
	c.run(20 * time.Second)
	c.expectHolders(store.Pinned, "two", 0, 1)
	c.expectAnyRole("one")
}

func TestHandoverToNamedDevicesIgnoresGroups(t *testing.T) {
	c := newCrew(t, 1, 4)
	c.devices[3].group = 1
	owner, stays := c.devices[0], c.devices[2].Self
	owner.save("note", "own")
	c.expectHolders(store.Pinned, "own", 0, 1)
	if p := owner.Handover(owner.clock(), stays); p.Left != 1 || p.Outsiders != 1 {
		t.Fatalf("at first the progress is %+v", p)
	}
	c.run(8 * time.Second)
	if p := owner.Handover(owner.clock(), stays); p.Left != 0 {
		t.Fatalf("in the end the progress is %+v", p)
	}
	if p := owner.Handover(owner.clock(), c.devices[3].Self); p.Left != 1 {
		t.Errorf("a device that is no longer named still counts: %+v", p)
	}
	if !slices.Contains(c.holders(store.Pinned, "own"), 2) {
		t.Error("the named device has no backup")
	}
}

func TestHandoverCopiesOutOfTheGroup(t *testing.T) {
	c := newCrew(t, 1, 3)
	c.devices[2].group = 1
	owner := c.devices[0]
	owner.save("note", "own")
	c.devices[1].save("note", "a member's")
	if p := owner.Handover(owner.clock()); p.Left != 2 || p.Outsiders != 0 {
		t.Fatalf("before groups can have formed the progress is %+v", p)
	}
	c.run(holding.GroupsFormIn)
	c.devices[1].island = 1 // out of reach is not outside
	if p := owner.Handover(owner.clock()); p.Left != 2 || p.Outsiders != 1 {
		t.Fatalf("at first the progress is %+v", p)
	}
	c.run(8 * time.Second)
	if p := owner.Handover(owner.clock()); p.Items != 2 || p.Left != 0 {
		t.Fatalf("in the end the progress is %+v", p)
	}
	c.devices[1].island = 0
	c.run(15 * time.Minute)
	c.expectHolders(store.Pinned, "own", 0, 1, 2)
	c.expectHolders(store.Pinned, "a member's", 0, 1, 2)
}

func TestReplaysChangeNothing(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	owner.save("note", "one")
	c.devices[1].island = 1
	owner.save("note", "two")
	c.devices[1].island = 0
	c.run(time.Minute)
	pulled := c.devices[1].pulled + c.devices[2].pulled
	for _, m := range c.log {
		c.air = append(c.air, m, m)
		c.step()
	}
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "two", 0, 2)
	c.expectHolders(store.Pinned, "one")
	if again := c.devices[1].pulled + c.devices[2].pulled; again != pulled {
		t.Errorf("replays caused %d transfers", again-pulled)
	}
}

func FuzzHear(f *testing.F) {
	prepare := func(t testing.TB) *crew {
		c := newCrew(t, 1, 3)
		c.devices[2].island = 1
		c.devices[0].save("note", "forgotten")
		c.devices[0].island = 1
		c.devices[0].wipe()
		c.devices[0].save("note", "one")
		c.devices[1].island = 1
		c.run(6 * time.Second)
		return c
	}
	for _, m := range prepare(f).log {
		f.Add(m.payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := prepare(t)
		c.air = append(c.air, sent{c.devices[0], payload}, sent{c.devices[1], payload})
		c.run(time.Second)
		c.expectHolders(store.Pinned, "one", 0, 2)
	})
}

func TestACrowdedOutsiderIsRelievedByAMember(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, outsider, member := c.devices[0], c.devices[1], c.devices[2]
	outsider.group, member.island = 1, 1
	owner.save("note", "own")
	member.island, outsider.limit = 0, 100
	outsider.restart()
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "own", 0, 2)
}

func TestARepairThatStallsTurnsToANeighbourWhoHasOverheardIt(t *testing.T) {
	c := newCrew(t, 1, 4)
	owner, listener := c.devices[0], c.devices[3]
	owner.save("note", "one")
	c.run(10 * time.Second)
	c.devices[1].stalled, c.devices[2].stalled = true, true
	c.devices[1].wipe()
	c.run(3 * time.Second)
	c.must(listener.Admit(listener.clock(), 0, owner.head(0)))
	c.run(holding.RepairWithin - 3*time.Second)
	c.expectHolders(store.Pinned, "one", 0, 3)
}
