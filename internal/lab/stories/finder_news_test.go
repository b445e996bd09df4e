package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

func TestFalseNewsOfAnAbsentOwnersItemEndsWithARevocation(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	write, v := b.Save(owner, note), b.newSpeaker()
	b.Play(owner, scenario.Kill)
	b.spreadRumour(v, item.Version(write.Version)+1<<30)
	b.OnSend = nil
	b.revoke(newcomer, colleague)
	b.RunFor(2 * time.Minute)
	bug := knownbug.Always(t, 1284, "^a read ends only-older$")
	if read := b.Await(b.Read(backup, backup, note)); read.Digest != write.Digest {
		bug.Errorf("a read ends %v", read.Outcome)
	}
	b.Play(owner, scenario.Start)
	b.RunFor(time.Minute)
	b.expectToRead(write, backup, colleague)
}

// To the colleague this is the story above, so its fix cannot be to drop the news.
func TestTrueNewsOfAnAbsentOwnersItemOutlastsARevocation(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 5000)).withBase()
	t.Cleanup(b.Close)
	b.Get(colleague, note)
	b.forgetEditOutOfReach()
	b.Play(owner, scenario.Kill)
	b.revoke(newcomer, colleague)
	b.RunFor(2 * time.Minute)
	b.Expect(b.Read(colleague, colleague, note), record.OnlyOlder)
}

// Here the news has come only through the device that is then revoked, and nobody in reach has ever seen the commit.
// So neither its teller nor a call for proof sets it apart from false news.
func TestTrueNewsThatOnlyTheRevokedDeviceHasToldOutlastsARevocation(t *testing.T) {
	t.Parallel()
	const teller, reader = colleague, newcomer
	b := beginUnder(t, "lru", simtest.Row(4, simtest.Hop, 50_000)).withBase()
	t.Cleanup(b.Close)
	b.Expect(b.ReadPatiently(reader, note), record.OK)
	b.Drop = func(frame medium.Delivery, to int) bool { return frame.Purpose == "data" && to == reader }
	write := b.Save(owner, note)
	b.RunFor(70 * time.Second)
	for _, gone := range []int{owner, backup, teller} {
		b.Play(gone, scenario.Kill)
	}
	if slices.Contains(b.Holders(note, write.Version), reader) {
		t.Fatal("the reader has fetched the edit")
	}
	b.revoke(teller, reader)
	b.RunFor(2 * time.Minute)
	b.Expect(b.Read(reader, reader, note), record.OnlyOlder)
}

// inventOwners returns the notices of one item each, of owners that are named by their numbers.
func inventOwners(first, count int) (notices wire.Writer) {
	const described = 1
	for n := range count {
		notices.Raw([]byte{1 + described, 0})
		notices.String(fmt.Sprint(first + n))
		notices.Raw([]byte{0, 1, 'x', 0, 0, 0}) // its name, and no type or place
		notices.Int(1)
		notices.Fixed(0, item.HallmarkBytes+1) // and no age
	}
	return notices
}

func TestAnInventedNameIsNotListedAfterARevocation(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(3, 500)).withBase()
	t.Cleanup(b.Close)
	b.newSpeaker().say(wire.Notices, inventOwners(0, 1))
	b.RunFor(5 * time.Second)
	b.OnSend = nil
	b.revoke(colleague, backup)
	b.RunFor(time.Minute)
	bug := knownbug.Always(t, 1285, "^2 items are listed$")
	if listed := b.Node(backup).List(b.Clock(backup), core.Query{}).Items; len(listed) != 1 {
		bug.Errorf("%d items are listed", len(listed))
	}
}

func TestInventedOwnersKeepOutNoRealOneAfterARevocation(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "fills three catalogs, which takes a minute")
	sc := crew(3, 500)
	sc.Items[note].Exists = false
	b := begin(t, sc).withBase()
	t.Cleanup(b.Close)
	v := b.newSpeaker()
	const perMessage = 50
	for first := 0; first < store.MaxOwners; first += perMessage {
		if v.say(wire.Notices, inventOwners(first, perMessage)); first == 0 {
			b.RunFor(5 * time.Second) // for its challenge
		}
	}
	b.OnSend = nil
	b.revoke(colleague, backup)
	b.RunFor(time.Minute)
	if write := b.Await(b.Edit(owner, note)); write.Outcome != record.Saved {
		t.Errorf("a new item ends %v: %q", write.Outcome, b.Status(owner).Risks)
	}
}

func TestAWipedDeviceTakesNothingFromAFinderBesideANeighbourThatKnows(t *testing.T) {
	t.Parallel()
	const accomplice = 4
	b := begin(t, crew(5, 5000)).withBase()
	t.Cleanup(b.Close)
	b.Save(owner, note)
	b.walk(hill, owner, accomplice)
	b.revoke(owner, colleague)
	b.revoke(accomplice, colleague)
	b.Expect(b.Delete(owner, owner, note), record.Saved)
	b.Play(newcomer, scenario.Kill, scenario.Wipe)
	b.Place(newcomer, mobility.Point{X: 110})
	b.walk(mobility.Point{X: 200}, owner)
	b.Play(newcomer, scenario.Start)
	b.awaitRevocation(time.Minute, newcomer)
	b.Play(backup, scenario.Kill) // or it would keep the note as displaced
	b.Play(colleague, scenario.Kill)
	b.RunFor(5 * time.Second)
	if read := b.peek(newcomer, note); read.Outcome == record.Deleted {
		t.Errorf("a read ends %v", read.Outcome)
	}
}

// takesFindersDeletion reports whether a wiped base does, if its van has such a round trip.
func takesFindersDeletion(t *testing.T, roundTrip time.Duration) bool {
	sc := twoSites(simtest.Together, 1000)
	sc.Links = nil
	base := addBase(sc, eastVan, owner)
	sc.Links[0].RoundTrip, sc.Links[1].RoundTrip = roundTrip, 20*time.Millisecond
	b := onDemand(t, sc).withBase()
	b.revoke(owner, base)
	b.awaitRevocation(time.Minute, eastVan)
	b.Expect(b.Delete(owner, owner, note), record.Saved)
	b.Play(base, scenario.Kill, scenario.Wipe, scenario.Start)
	b.awaitRevocation(time.Minute, base)
	b.Within(30*time.Second, "the base is level", b.Node(base).Level)
	listed := b.Node(base).List(b.Clock(base), core.Query{WithDeleted: true}).Items
	if len(listed) != 1 {
		t.Fatalf("the base lists %+v", listed)
	}
	return listed[0].Deleted
}

func TestAWipedBaseTakesNothingFromAFinderThatDialsItFirst(t *testing.T) {
	t.Parallel()
	if takesFindersDeletion(t, time.Second) || takesFindersDeletion(t, 2*time.Second) {
		knownbug.Expect(t, 1320, "^the base has taken the deletion$").Error("the base has taken the deletion")
	}
}

// besideWipedBase has two devices with no radio dial a base. It returns once the first is linked again after the base's wipe, and the second not yet.
func besideWipedBase(t *testing.T, before func(b base, hub int)) (_ base, hub int) {
	sc := simtest.Row(2, 5000, 1000)
	sc.Items[note].Exists = false
	hub = addBase(sc, owner, backup)
	sc.Specials = append(sc.Specials, scenario.Special{Device: owner, NoRadio: true}, scenario.Special{Device: backup, NoRadio: true})
	sc.Links[0].RoundTrip, sc.Links[1].RoundTrip = 20*time.Millisecond, 2*time.Second
	b := onDemand(t, sc).withBase()
	b.RunFor(20 * time.Second)
	before(b, hub)
	b.Play(hub, scenario.Kill, scenario.Wipe, scenario.Start)
	b.Within(10*time.Second, "a link is up", func() bool { return len(b.Status(hub).Uplinks) > 0 })
	return b, hub
}

func TestAWipedBaseBacksUpItsFirstCallersWriteAtOnce(t *testing.T) {
	t.Parallel()
	b, _ := besideWipedBase(t, func(base, int) {})
	if write := b.Save(owner, note); write.End-write.Start > 2000 {
		t.Errorf("saving took %d ms", write.End-write.Start)
	}
}

// To the base this is the story above, until its second caller's hello.
func TestAWipedBaseBacksUpNoWriteOfAFinderThatDialsItFirst(t *testing.T) {
	t.Parallel()
	b, _ := besideWipedBase(t, func(b base, hub int) {
		b.revoke(owner, hub)
		b.awaitRevocation(time.Minute, backup)
	})
	if write := b.Await(b.Edit(owner, note)); write.Outcome == record.Saved {
		knownbug.Expect(t, 1320, "^the finder's write is saved$").Error("the finder's write is saved")
	}
}

// To the base this is a finder's call too, so it cannot hold back what it is told.
func TestAWipedBaseKeepsTheNewsOfAShortFirstCall(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	sc.Links = nil
	hub := addBase(sc, westVan)
	b := onDemand(t, sc)
	write := b.Save(owner, note)
	b.Play(hub, scenario.Kill, scenario.Wipe, scenario.Start)
	b.Within(time.Minute, "the link works", func() bool { return b.linkTo(hub, westVan).Working })
	b.RunFor(2 * time.Second)
	b.Reset(b.Paths[0])
	b.RunFor(100 * time.Millisecond)
	b.Play(westVan, scenario.Unlink)
	if b.RunFor(30 * time.Second); b.knows(hub, note) != write.Version {
		t.Errorf("the base lists version %d", b.knows(hub, note))
	}
}
