package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// revoke tells every device of one more lost one, which is none of the crew.
func (c *crew) revoke() {
	for _, d := range c.devices {
		d.revoked++
	}
}

func (c *crew) restartAll() {
	for _, d := range c.devices {
		c.must(d.Store.Sync())
		d.restart()
	}
}

// holdInNameOf has a forger say, in a device's name, that it has stored whatever it is offered, and still holds it.
func (c *crew) holdInNameOf(named *member) {
	c.lose = func(s sent) bool {
		m := holding.ReadHead(s.from.Self, s.payload)
		w := holding.Message(holding.OpVerdict, m.From, m.Token)
		switch {
		case m.To != named.Self || m.Op != holding.OpOffer && m.Op != holding.OpClaim:
			return false
		case m.Op == holding.OpOffer:
			w, _ = holding.Message(holding.OpStored, m.From, m.Token), m.Fixed(8)
			holding.WriteVersion(&w, holding.ReadVersion(&m.Reader))
		}
		named.Incarnation().Write(&w)
		c.air = append(c.air, sent{named, append(w, 0)}) // it stays, or it still holds
		return true
	}
}

func TestAFalseReceiptSavesNoWrite(t *testing.T) { // bug 1282
	c := newCrew(t, 1, 3)
	owner, named, other := c.devices[0], c.devices[1], c.devices[2]
	other.island, other.group = 1, 1
	c.holdInNameOf(named)
	owner.expect(writing.Unconfirmed, writing.Request{Name: "note", Body: []byte("2 trapped")})
	c.run(20 * time.Second)
	c.expectHolders(store.Pinned, "2 trapped")
	other.island = 0
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)
}

func TestAWriteIsSavedThoughTheFirstIntroductionsAreLost(t *testing.T) {
	const opIntroduce = 30
	c, lost := newCrew(t, 1, 2), 0
	c.lose = func(s sent) bool {
		loses := holding.ReadHead(0, s.payload).Op == opIntroduce && lost < 4
		if loses {
			lost++
		}
		return loses
	}
	if c.devices[0].save("note", "2 trapped"); lost < 4 {
		t.Errorf("it was saved after %d introductions", lost)
	}
}

// The release before counted such a receipt, and noted that.
func TestAnUntaggedReceiptFromBeforeTheUpgradeDoesNotOutlastARevocation(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner, named, other := c.devices[0], c.devices[1], c.devices[2]
	other.island, other.group = 1, 1
	id := holding.VersionID{Key: item.KeyOf(owner.id.Device, "note"), Version: owner.save("note", "2 trapped")}
	c.must(owner.Store.SetNote(holding.NoteName("untagged/", id), []byte{1}))
	named.island, other.island = 2, 0
	c.restartAll()
	c.revoke()
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 1, 2)
}

func TestARevocationMovesNoBackupWhoseHolderAnswers(t *testing.T) {
	c := newCrew(t, 1, 3)
	c.devices[0].save("note", "2 trapped")
	c.run(time.Minute)
	c.log = nil
	c.revoke()
	c.run(2 * time.Minute)
	if slices.ContainsFunc(c.log, func(s sent) bool { return holding.ReadHead(0, s.payload).Op == holding.OpOffer }) {
		t.Error("it was placed anew")
	}
}

// inConflict leaves a conflict of which both devices tell.
func inConflict(t *testing.T) (*crew, holding.VersionID) {
	c, owner, backup := forkBySlowClock(t)
	c.restartAll()
	backup.island = 0
	c.run(time.Minute)
	c.expectConflict("empty", true)
	key := item.KeyOf(owner.id.Device, "note")
	return c, holding.VersionID{Key: key, Version: owner.Displaced(key)}
}

// tellNotice has a finder tell all of a notice's state, in whichever share that is.
func (c *crew) tellNotice(id holding.VersionID, state byte) {
	const opNotices, shares, finder = 18, 128, 99
	for share := range byte(shares) {
		w := append(holding.Message(opNotices, holding.Anyone, 0), share, 0)
		id.Write(&w)
		for _, d := range c.devices {
			d.Hear(d.clock(), finder, append(w, state))
		}
	}
	c.run(5 * time.Second)
}

func TestAHiddenConflictIsToldAgainAfterARevocation(t *testing.T) { // bug 1283
	for name, state := range map[string]byte{"settled": 3, "cleared": 4, "discarded": 5} {
		t.Run(name, func(t *testing.T) {
			c, id := inConflict(t)
			if c.tellNotice(id, state); c.devices[0].Notices.Conflict(id.Key) {
				t.Fatal("the finder was not believed")
			}
			c.restartAll()
			c.revoke()
			c.run(5 * time.Second)
			c.expectConflict("empty", true)
			c.tellNotice(id, state) // as from a far end that has yet to get the list
			c.expectConflict("empty", true)
		})
	}
}

func TestAnOwnerThatWasAwayAtARevocationUndoesAFindersSettling(t *testing.T) { // bug 1344
	c, id := inConflict(t)
	c.tellNotice(id, byte(holding.Settled))
	c.devices[0].island = 9
	c.run(time.Minute)
	c.revoke()
	c.run(time.Minute)
	c.restartAll()
	c.run(time.Minute)
	if !c.devices[1].Notices.Conflict(id.Key) {
		t.Error("no conflict is flagged while the owner is away")
	}
	c.devices[0].island = 0
	c.run(40 * time.Second)
	c.expectConflict("empty", true)
}

func TestAConflictThatASoundDeviceEndedStaysEndedAfterARevocation(t *testing.T) {
	for name, end := range map[string]func(*crew, holding.VersionID){
		"by a write": func(c *crew, _ holding.VersionID) { c.devices[0].save("note", "3 trapped") },
		"by a discard": func(c *crew, id holding.VersionID) {
			_, err := c.devices[1].Discard(0, id.Version)
			c.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := inConflict(t)
			end(c, id)
			c.run(10 * time.Second)
			c.restartAll()
			c.run(time.Minute)
			c.revoke()
			c.run(5 * time.Second)
			if slices.ContainsFunc(c.devices, func(d *member) bool { return d.Notices.Conflict(id.Key) }) {
				t.Error("it is a conflict again")
			}
		})
	}
}

func TestASettledVersionIsNoConflictOnceItsDiscardIsForgotten(t *testing.T) { // bug 1368
	for name, ownersIsland := range map[string]int{"beside its owner": 0, "with its owner away": 9} {
		t.Run(name, func(t *testing.T) {
			const discarded = 5
			c, id := inConflict(t)
			c.devices[0].save("note", "3 trapped")
			c.run(10 * time.Second)
			c.tellNotice(id, discarded)
			c.devices[0].island = ownersIsland
			c.restartAll()
			c.run(time.Minute)
			c.revoke()
			for range 60 {
				if c.run(time.Second); slices.ContainsFunc(c.devices, func(d *member) bool { return d.Notices.Conflict(id.Key) }) {
					t.Fatal("it is a conflict again")
				}
			}
			if c.devices[1].Displaced(id.Key) != id.Version {
				t.Error("the finder's discard has outlasted the revocation")
			}
		})
	}
}

func TestAConflictThatWasSettledBeforeSignaturesGetsOne(t *testing.T) {
	c, id := inConflict(t)
	c.devices[0].save("note", "3 trapped")
	c.run(10 * time.Second)
	for _, d := range c.devices { // as an earlier release leaves it
		name := holding.NoteName(holding.NoticeNotes, id)
		d.Store.SetNote(name, c.devices[0].Store.Note(name))
		d.Store.SetNote(holding.NoteName("settling/", id), nil)
		c.must(d.Store.Sync())
	}
	c.restartAll()
	c.run(time.Minute)
	c.join("newcomer")
	c.run(time.Minute)
	newcomer := c.devices[len(c.devices)-1]
	newcomer.island = 9
	c.revoke()
	if c.run(5 * time.Second); newcomer.Notices.States[id] != holding.Settled {
		t.Errorf("a newcomer has it as %v", newcomer.Notices.States[id])
	}
}

// Bug 1283. No holder is in reach to tell of the version again.
func TestARevocationUndoesOnlyTheDiscardsThatNoSoundDeviceHasSigned(t *testing.T) {
	for name, signed := range map[string]bool{"a finder's": false, "a sound device's": true} {
		t.Run(name, func(t *testing.T) {
			const discarded = 5
			c, id := inConflict(t)
			c.join("reader")
			reader := c.devices[len(c.devices)-1]
			if c.run(time.Minute); !reader.Notices.Conflict(id.Key) {
				t.Fatal("the reader has not been told")
			}
			if signed {
				_, err := c.devices[1].Discard(0, id.Version)
				c.must(err)
			} else {
				c.tellNotice(id, discarded)
			}
			c.run(10 * time.Second)
			reader.island = 9
			c.restartAll()
			c.revoke()
			if c.run(5 * time.Second); reader.Notices.Conflict(id.Key) == signed {
				t.Errorf("it tells of a conflict: %v", signed)
			}
		})
	}
}
