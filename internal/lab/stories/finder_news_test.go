package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/longtest"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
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

func TestInventedOwnersKeepOutNoRealOneAfterARevocation(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "fills three catalogs, which takes a minute")
	sc := crew(3, 500)
	sc.Items[note].Exists = false
	b := begin(t, sc).withBase()
	t.Cleanup(b.Close)
	v := b.newSpeaker()
	const described, perMessage = 1, 50
	for first := 0; first < store.MaxOwners; first += perMessage {
		var notices wire.Writer
		for n := range perMessage {
			notices.Raw([]byte{described, 0})
			notices.String(fmt.Sprint(first + n))
			notices.Raw([]byte{0, 1, 'x', 0, 0, 0}) // its name, and no type or place
			notices.Int(1)
			notices.Fixed(0, item.HallmarkBytes+1) // and no age
		}
		if v.say(wire.Notices, notices); first == 0 {
			b.RunFor(5 * time.Second) // for its challenge
		}
	}
	b.OnSend = nil
	b.revoke(colleague, backup)
	b.RunFor(time.Minute)
	bug := knownbug.Always(t, 1285, "^a new item ends not-saved: .*the catalog is full")
	if write := b.Await(b.Edit(owner, note)); write.Outcome != record.Saved {
		bug.Errorf("a new item ends %v: %q", write.Outcome, b.Status(owner).Risks)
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

func TestAWipedBaseTakesNothingFromAFinderThatDialsItFirst(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	sc.Links = nil
	base := addBase(sc, eastVan, owner)
	sc.Links[0].RoundTrip, sc.Links[1].RoundTrip = 2*time.Second, 20*time.Millisecond
	b := onDemand(t, sc).withBase()
	b.revoke(owner, base)
	b.awaitRevocation(time.Minute, eastVan)
	b.Expect(b.Delete(owner, owner, note), record.Saved)
	b.Play(base, scenario.Kill, scenario.Wipe, scenario.Start)
	b.awaitRevocation(time.Minute, base)
	if listed := b.Node(base).List(b.Clock(base), core.Query{WithDeleted: true}).Items; len(listed) > 0 && listed[0].Deleted {
		knownbug.Expect(t, 1320, "^the base has taken the deletion$").Error("the base has taken the deletion")
	}
}
