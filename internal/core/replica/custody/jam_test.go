package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// Bug 1750. A jam can last for minutes, and what the named members have overheard is gone by then.
func TestAWriteInAJamIsPinnedByTheMemberThatItNames(t *testing.T) {
	c := newCrew(t, 1, 3)
	for _, d := range c.devices {
		d.overhears = true
	}
	c.jammed = true
	c.devices[0].save("note", "one")
	c.run(5 * time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}

// Any other top-up would add asking and transfers to the jam.
func TestAJamHoldsBackTheTopUpsThatNoOfferHasNamed(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.run(time.Minute)
	c.devices[0].save("note", "one")
	c.jammed = true
	c.join("late")
	c.devices[2].overhears = true
	c.run(2 * time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1)
	c.jammed = false
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}

// jammedCrew has an owner, a backup, and a member that the owner's offers will name.
func jammedCrew(t *testing.T) (c *crew, owner, named *member) {
	c = newCrew(t, 1, 3)
	c.run(time.Minute)
	owner, named = c.devices[0], c.devices[2]
	named.overhears, named.shaky, c.jammed = true, true, true // a shaky one is not chosen for the backup
	return c, owner, named
}

func TestAThirdInAJamCostsNoMessageAndIsCountedOnlyLater(t *testing.T) {
	c, owner, named := jammedCrew(t)
	c.log = nil
	owner.save("note", "one")
	c.run(time.Minute)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
	if slices.ContainsFunc(c.log, func(m sent) bool { return m.from == named || holding.ReadHead(0, m.payload).To == named.Self }) {
		t.Error("the third has sent or been sent a message")
	}
	if made := owner.Counters["thirds_made"]; made != 0 || named.pulled != 0 {
		t.Errorf("the owner counts %d thirds, and the third has pulled %d bodies", made, named.pulled)
	}
	c.jammed = false
	c.run(time.Minute)
	if made := owner.Counters["thirds_made"]; made != 1 || named.pulled != 0 {
		t.Errorf("after the jam the owner counts %d thirds, and the third has pulled %d bodies", made, named.pulled)
	}
}

func TestAThirdFromAJamOutlivesBothPartners(t *testing.T) {
	c, owner, _ := jammedCrew(t)
	owner.save("note", "one")
	c.run(5 * time.Second)
	owner.wipe()
	c.devices[1].wipe()
	c.run(time.Minute)
	if holders := c.holders(store.Pinned, "one"); len(holders) < 2 {
		t.Errorf("it is pinned on devices %v", holders)
	}
}

func TestAThirdFromAJamGoesAsAnyOther(t *testing.T) {
	for name, end := range map[string]func(owner, named *member){
		"an edit":    func(owner, _ *member) { owner.save("note", "two") },
		"a deletion": func(owner, _ *member) { owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true}) },
		"no room":    func(_, named *member) { named.DropThirds(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, named := jammedCrew(t)
			owner.save("note", "one")
			c.run(5 * time.Second)
			c.expectHolders(store.Pinned, "one", 0, 1, 2)
			end(owner, named)
			c.run(time.Minute)
			if slices.Contains(c.holders(store.Pinned, "one"), 2) {
				t.Error("the third still has it pinned")
			}
		})
	}
}

// Bug 465. The news has come from the backup, and the member has the bytes.
func TestNoThirdIsMadeInAJamUntilTheOwnersCardHasThePin(t *testing.T) {
	c, owner, named := jammedCrew(t)
	c.lose = func(m sent) bool {
		if holding.ReadHead(0, m.payload).Op == holding.OpStored {
			owner.Store.Drive(true) // and nobody does its work
		}
		return false
	}
	owner.begin(writing.Request{Name: "note", Body: []byte("one")})
	c.run(10 * time.Second)
	if named.Highest(owner.KeyOf(0)) == 0 || slices.Contains(c.holders(store.Pinned, "one"), 2) {
		t.Fatal("the member lacks the news, or has pinned the version")
	}
	c.lose = nil
	owner.Store.Drive(false)
	c.must(owner.Store.Sync())
	c.run(2 * time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}

func TestOnlyItsOwnersWholeWordMakesAThirdInAJam(t *testing.T) {
	c, owner, named := jammedCrew(t)
	owner.unheard = true
	owner.save("note", "one")
	c.run(2 * time.Second)
	word := owner.BeaconFields(owner.clock())
	for tag, value := range word.All() {
		for cut := range len(value) {
			named.HearBeaconFields(named.clock(), owner.Self, field.List("").With(tag, value[:cut]))
		}
		named.HearBeaconFields(named.clock(), owner.Self, field.List("").With(tag, string([]byte{^value[0]})+value[1:]))
	}
	named.HearBeaconFields(named.clock(), c.devices[1].Self, word)
	c.run(time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1)
	named.HearBeaconFields(named.clock(), owner.Self, word)
	c.run(time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1, 2)
}
