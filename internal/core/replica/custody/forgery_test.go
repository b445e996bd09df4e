package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// answerFor has a forger answer every claim that is meant for an owner, with one verdict for all, signed as it can.
func (c *crew) answerFor(owner, forger *member, v holding.Verdict, lasts time.Duration) (answered int) {
	c.lose = func(s sent) bool {
		m := holding.ReadHead(s.from.Self, s.payload)
		if m.Op != holding.OpClaim || m.To != owner.Self {
			return false
		}
		holding.ReadFlag(&m.Reader)
		claims, verdicts := m.Rest(), []byte{byte(v)}
		w := holding.Message(holding.OpVerdict, m.From, m.Token)
		owner.Incarnation().Write(&w)
		w.Raw(verdicts)
		forger.id.Attest(&w, holding.Ruling(m.From, m.Token, claims, verdicts))
		c.air, answered = append(c.air, sent{owner, w}), answered+1
		return true
	}
	c.run(lasts)
	c.lose = nil
	return answered
}

func TestOnlyTheOwnerReleasesABackup(t *testing.T) {
	for signer, want := range map[int][]int{2: {0, 1}, 0: {0}} {
		c := newCrew(t, 1, 3)
		owner := c.devices[0]
		owner.save("note", "own")
		c.devices[1].Partners.AskToCompare(owner.Self)
		if c.answerFor(owner, c.devices[signer], holding.Surplus, 4*time.Second) == 0 {
			t.Fatal("the backup made no claim")
		}
		c.expectHolders(store.Pinned, "own", want...)
	}
}

// displace leaves a version that device 0 wrote over unseen on device 1 and one other, with everybody in reach.
func (c *crew) displace(text string) (store.Index, item.Version) {
	owner, holder := c.devices[0], c.devices[1]
	for _, d := range c.devices[2:] {
		d.island = 1
	}
	version := owner.save("note", text)
	owner.island = 1
	owner.wipe()
	c.run(3 * time.Second)
	owner.save("note", "later")
	holder.island = 1
	c.run(time.Minute)
	if !slices.Contains(c.holders(store.Displaced, text), 1) {
		c.t.Fatal("nothing is displaced")
	}
	i, _ := holder.Store.Find(item.KeyOf(owner.id.Device, "note"))
	return i, version
}

func TestAForgedVerdictErasesNoDisplacedVersion(t *testing.T) {
	c := newCrew(t, 1, 4)
	c.displace("unseen")
	before := c.holders(store.Displaced, "unseen")
	c.devices[1].Partners.AskToCompare(c.devices[0].Self)
	if c.answerFor(c.devices[0], c.devices[3], holding.Verdict(history.Spent), 20*time.Second) == 0 {
		t.Fatal("the holder made no claim")
	}
	c.expectHolders(store.Displaced, "unseen", before...)
}

func TestOnlyTheOwnersDiscardErasesABodyElsewhere(t *testing.T) {
	c := newCrew(t, 1, 4)
	i, version := c.displace("unseen")
	before, key := c.holders(store.Displaced, "unseen"), c.devices[1].KeyOf(i)
	discardOn := func(d *member) {
		i, _ := d.Store.Find(key)
		if found, err := d.Discard(i, version); !found || err != nil {
			t.Fatalf("discarding gave %v, %v", found, err)
		}
		c.run(time.Minute)
	}
	bystander := 2
	if slices.Contains(before, bystander) {
		bystander++
	}
	discardOn(c.devices[bystander])
	if c.expectHolders(store.Displaced, "unseen", before...); c.devices[1].Displaced(key) != 0 {
		t.Error("readers are still told")
	}
	c.devices[1].restart()
	discardOn(c.devices[0])
	c.expectAnyRole("unseen")
}

func TestADiscardThatAnEarlierReleaseNotedOnTheOwnerStillErases(t *testing.T) {
	c := newCrew(t, 1, 4)
	i, version := c.displace("unseen")
	owner := c.devices[0]
	c.must(owner.Store.SetNote(holding.NoteName(holding.NoticeNotes, holding.VersionID{Key: c.devices[1].KeyOf(i), Version: version}), []byte{3}))
	c.must(owner.Store.Sync())
	owner.restart()
	c.run(time.Minute)
	c.expectAnyRole("unseen")
}
