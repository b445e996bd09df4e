package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func losing(kinds ...holding.Op) func(sent) bool {
	return func(m sent) bool {
		for _, kind := range kinds {
			if holding.Op(m.payload[0]) == kind {
				return true
			}
		}
		return false
	}
}

func keyed(body, key string) writing.Request {
	return writing.Request{Name: "note", Body: []byte(body), IdempotencyKey: key}
}

func TestSavedMeansSyncedOnTwoDevices(t *testing.T) {
	c := newCrew(t, 1, 3)
	if r := c.devices[0].expect(writing.Saved, keyed("one", "")); !r.Created {
		t.Error("a first write was not reported as creating the item")
	}
	for _, d := range c.devices {
		d.restart()
	}
	c.expectHolders(store.Pinned, "one", 0, 1)
	if r := c.devices[0].expect(writing.Saved, keyed("two", "")); r.Created {
		t.Error("an edit was reported as creating the item")
	}
	c.expectAnyRole("one")
}

func TestNotSavedLeavesNoTrace(t *testing.T) {
	for reason, arrange := range map[string]func(owner, peer *member){
		writing.Alone:  func(_, peer *member) { peer.island = 1 },
		writing.Twin:   func(owner, _ *member) { owner.twin = true },
		writing.NoRoom: func(_, peer *member) { peer.limit = 100; peer.restart() },
	} {
		c := newCrew(t, 1, 2)
		arrange(c.devices[0], c.devices[1])
		write := firstTry("one", "a")
		if r := c.devices[0].expect(writing.NotSaved, write); r.Reason != reason {
			t.Errorf("the reason is %q, want %q", r.Reason, reason)
		}
		if n := c.devices[0].Store.Len(); n != 0 {
			t.Errorf("%s: the catalog has %d items", reason, n)
		}
	}
}

func TestFullDisks(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	owner.disk.SetFull(true)
	owner.expect(writing.DiskFull, firstTry("one", "a"))
	owner.disk.SetFull(false)
	c.devices[1].disk.SetFull(true)
	owner.expect(writing.Saved, firstTry("two", "a"))
	c.expectHolders(store.Pinned, "two", 0, 2)
}

func TestUnconfirmedWriteIsHiddenAndThenResumed(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	first := owner.save("note", "one")
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, firstTry("two", "a"))
	owner.expect(writing.NotSaved, firstTry("three", "b"))
	owner.restart()
	if got := owner.Highest(item.KeyOf(owner.id.Device, "note")); got != first {
		t.Fatalf("the catalog has version %d before it is saved", got)
	}
	c.lose = nil
	owner.expect(writing.KeyReused, keyed("other", "a"))
	settled := owner.expect(writing.Saved, keyed("two", "a"))
	c.expectHolders(store.Pinned, "two", 0, 1)

	owner.save("note", "four")
	owner.restart()
	if r := owner.expect(writing.Saved, keyed("two", "a")); r.Version != settled.Version {
		t.Errorf("a late repeat got version %d, want %d", r.Version, settled.Version)
	}
	c.expectHolders(store.Pinned, "four", 0, 1)
}

func TestAWriteWhoseAcknowledgementsAreLostAsksAgainOnItsNews(t *testing.T) {
	c := newCrew(t, 1, 3)
	c.lose = losing(holding.OpStored)
	c.devices[0].save("note", "one")
	c.lose = nil
	c.run(10 * time.Second)
	c.expectHolders(store.Pinned, "one", 0, 1)
	if risks := c.devices[0].Status().Risks; len(risks) > 0 {
		t.Errorf("risks remain: %q", risks)
	}
}

func TestARepeatIsNotSavedUntilTheOwnerHasTheBodyBack(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.begin(firstTry("one", "a"))
	for len(c.holders(store.Pinned, "one")) == 0 {
		c.step()
	}
	owner.kill()
	files, err := store.BodyFiles(owner.disk)
	c.must(err)
	owner.disk.Lose(files[0].Name)
	owner.start()
	owner.hearNews(c.devices[1])
	owner.expect(writing.Saved, firstTry("one", "a"))
	c.expectHolders(store.Pinned, "one", 0, 1)
}

func TestRepeatAfterTheDiskIsLost(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.Saved, owner.overTip(firstTry("one", "a")))
	second := owner.expect(writing.Saved, owner.overTip(firstTry("two", "b")))
	owner.wipe()
	owner.expect(writing.NeedsDate, keyed("one", "a"))
	owner.expectUnconfirmed(writing.Superseded, firstTry("one", "a"))
	if r := owner.expect(writing.Saved, keyed("two", "b")); r.Version != second.Version {
		t.Errorf("the repeat got version %d, want %d", r.Version, second.Version)
	}
	c.expectHolders(store.Pinned, "two", 0, 1)
}

func TestRepeatOfAWriteThatTheOwnerWroteOverUnseen(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	c.devices[2].island = 1
	owner.expect(writing.Saved, firstTry("one", "a"))
	c.run(5 * time.Second)
	owner.island = 1
	owner.wipe()
	owner.expect(writing.Saved, firstTry("two", "b"))
	c.devices[1].island = 1
	c.run(20 * time.Second)
	owner.restart()
	owner.expect(writing.NeedsDate, keyed("one", "a"))
	c.expectHolders(store.Pinned, "two", 0, 2)
}

func TestConditions(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.expect(writing.NotFound, writing.Request{Name: "note", Delete: true})
	version := owner.expect(writing.Saved, writing.Request{Name: "note", IfAbsent: true}).Version
	owner.expect(writing.ConditionFailed, writing.Request{Name: "note", IfAbsent: true})

	edit := writing.Request{Name: "note", IfMatch: version}
	first, second := owner.begin(edit), owner.begin(edit)
	if a, b := c.await(first), c.await(second); a.Outcome != writing.Saved || b.Outcome != writing.ConditionFailed {
		t.Errorf("two edits of one version gave %+v and %+v", a, b)
	}
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	owner.expect(writing.Saved, writing.Request{Name: "note", IfAbsent: true})
}

func TestDeletionErasesAnAbsentBackup(t *testing.T) {
	c := newCrew(t, 1, 3)
	c.devices[0].save("note", "hazard")
	c.devices[1].island = 1
	c.devices[0].expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	c.run(time.Second)
	c.devices[0].kill()
	c.devices[1].island = 0
	c.run(time.Second)
	c.expectAnyRole("hazard")
}

func TestWritesBeyondTheLimitAreBusy(t *testing.T) {
	c := newCrew(t, 1, 2)
	for n := range writing.MaxWrites {
		c.devices[0].begin(writing.Request{Name: fmt.Sprint(n)})
	}
	c.devices[0].expect(writing.Busy, writing.Request{Name: "one more"})
}

func TestBackupsKeepToTheirShareOfTheBudget(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.run(time.Second)
	var ids []uint64
	for n := range 8 {
		ids = append(ids, c.devices[0].begin(writing.Request{Name: fmt.Sprint(n), Body: noise.Bytes(250_000)}))
	}
	outcomes := map[writing.Outcome]int{}
	for _, id := range ids {
		outcomes[c.await(id).Outcome]++
	}
	if outcomes[writing.Saved] != 3 || outcomes[writing.NotSaved] != 5 {
		t.Errorf("the outcomes are %v, want 3 saved and 5 not", outcomes)
	}
}

func TestWritesOnAChannelThatLosesAThird(t *testing.T) {
	c := newCrew(t, 1, 4)
	c.lose = func(sent) bool { return c.rand.IntN(3) == 0 }
	for n := range 200 {
		c.devices[n%4].save(fmt.Sprint(n%20), fmt.Sprint("body ", n))
	}
	c.run(10 * time.Minute)
	for n := range 200 {
		if got, latest := c.holders(store.Pinned, fmt.Sprint("body ", n)), n >= 180; latest && len(got) < 2 || !latest && len(got) != 0 {
			t.Errorf("body %d is pinned on %v", n, got)
		}
	}
}

func TestAWriteIsAnsweredInTimeWhileTheDeviceKeepsOffTheAir(t *testing.T) {
	c := newCrew(t, 1, 2)
	c.run(time.Second)
	d := c.devices[0]
	id, deadline := d.begin(writing.Request{Name: "note", Body: []byte("gas")}), c.now+5*time.Second
	c.air = nil
	for c.now < deadline {
		c.now = min(d.Idle(d.clock(), d.wall())-d.offset, deadline+time.Second)
	}
	d.Idle(d.clock(), d.wall())
	if got := d.Writer.Results(); len(got) != 1 || got[0].ID != id || got[0].Outcome != writing.NotSaved || c.now > deadline+writing.PollEvery || len(c.air) > 0 {
		t.Errorf("at %v, after %d messages: %+v", c.now, len(c.air), got)
	}
}

func TestAWriteThatMustBeSignedAgainOutlastsALackOfRoom(t *testing.T) {
	c := newCrew(t, 1, 3)
	owner := c.devices[0]
	c.devices[2].island = 1
	owner.save("note", "one")
	owner.island, owner.skew = 1, -time.Hour
	owner.wipe()
	c.lose = losing(holding.OpOffer)
	owner.expect(writing.Unconfirmed, firstTry("two", "a"))

	c.devices[1].island = 1
	for _, d := range c.devices[1:] {
		d.Intake.RestUntil = d.clock() + 10*time.Second
	}
	c.run(5 * time.Second)
	c.lose = nil
	c.run(holding.ShunFull + 5*time.Second)
	if head := owner.headOf(item.KeyOf(owner.id.Device, "note")); string(head.Body()) != "two" {
		t.Errorf("the owner ends with %q", head.Body())
	}
}
