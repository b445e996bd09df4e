package sites

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// hold has the device hold the west's item, as a deletion, which needs no body.
func (d *device) hold(now time.Duration, version item.Version) {
	keys := rand.NewChaCha8([32]byte{})
	owner := must(must(identity.NewIncident("test", keys)).Enroll(farOwner, keys))
	must(d.Store.Learn(store.ListingOf(owner.Seal(item.Commit{Name: farName, Version: version, Deleted: true}, nil), now)))
	d.NoteHeld(now, 0)
}

func (d *device) state(now time.Duration, to *device) {
	word, told := d.TellStrays(now)
	r := wire.NewReader(word)
	to.HearStrays(now, now, &r, told)
}

// east is a base, a van, a relay and a holder in a row.
type east struct {
	base, van, relay, holder *device
	now                      time.Duration
}

func newEast() *east {
	return &east{base: start("base@all", 1, 0, 2), van: start("van@east", 1, 0, 1), relay: start("relay@east", 1, 0, 1), holder: start("holder@east", 1, 0, 1)}
}

// run has the feed's word go out to some devices, and all states come back. It reports whether the base then spares the west.
func (e *east) run(d time.Duration, fed ...*device) bool {
	for end := e.now + d; e.now < end; e.now += time.Second {
		for _, d := range []*device{e.base, e.van, e.relay, e.holder} {
			d.Tick(e.now)
			d.NoteHeld(e.now, 0)
		}
		e.base.tell(e.now, e.van)
		for _, d := range fed {
			e.van.tell(e.now, d)
		}
		e.holder.state(e.now, e.relay)
		e.relay.state(e.now, e.holder)
		e.relay.state(e.now, e.van)
		e.van.state(e.now, e.relay)
	}
	word := wire.NewReader(e.van.TellBase(e.now, e.base.self))
	return e.base.HearVan(&word).Has(claims.SiteID(farOwner))
}

func TestASiteIsSparedOnlyWhileItsBaseHasAllThatIsHeldOfIt(t *testing.T) {
	const told, lapsed = answerWithin + 2*time.Second, claims.Lasts + 10*time.Second
	e := newEast()
	if !e.run(told, e.relay, e.holder) {
		t.Fatal("a site of which only names are known is not spared")
	}
	if e.holder.hold(e.now, 2); e.run(told, e.relay, e.holder) || e.run(time.Minute, e.relay, e.holder) {
		t.Fatal("it is spared, though nobody has asked whether the base has what is held")
	}
	if ask(e.now, e.base, e.van, e.holder); !e.run(lapsed, e.relay, e.holder) {
		t.Fatal("word of a stray goes round after the base has answered for it")
	}
	e.holder.hold(e.now, 3)
	if ask(e.now, e.base, e.van, e.holder); e.holder.Unanswered(0) || e.run(lapsed, e.relay, e.holder) {
		t.Fatal("an answer for a version that the base lacks has spared its site, or none has come")
	}
	if e.base.learn(3); !e.run(time.Second, e.relay, e.holder) {
		t.Fatal("the base has the version, and still does not spare its site")
	}
	if e.base = start("base@all", 2, e.now, 2); e.run(time.Second) || e.run(2*time.Minute, e.relay) {
		t.Fatal("the answer of a base's last run spares a site, though its holder has not heard of the next")
	}
}

func TestWordOfAStrayGoesOnFromALongFedDeviceOnlyIfItLasts(t *testing.T) {
	for _, lasts := range []bool{false, true} {
		e := newEast()
		holder := e.holder
		e.holder = start("other@east", 1, 0, 1)
		e.run(time.Minute, e.relay, e.holder)
		holder.hold(0, 2)
		if e.holder = holder; !e.run(2*time.Second, e.relay, e.holder) {
			t.Fatal("the word has gone on at once")
		}
		if !lasts {
			ask(e.now, e.base, e.van, e.holder)
		}
		if spared := e.run(answerWithin+sameRenewal, e.relay); spared == lasts {
			t.Errorf("the stray lasts: %t, and its site is spared: %t", lasts, spared)
		}
	}
}

func TestNoSiteIsSparedBesideADeviceThatDoesNotSayWhatItHolds(t *testing.T) {
	e := newEast()
	e.run(time.Second, e.relay, e.holder)
	if start("guest", 1, 0, 1).state(e.now, e.holder); e.run(10*time.Second, e.relay, e.holder) {
		t.Fatal("the west is spared")
	}
	e.now += time.Minute
	if e.run(time.Second, e.relay, e.holder) {
		t.Fatal("a pause has ended the word")
	}
	if !e.run(claims.Lasts+10*time.Second, e.relay, e.holder) {
		t.Fatal("the word outlasts the device")
	}
}

func FuzzWordOfStrays(f *testing.F) {
	f.Add([]byte{1, 2, 3, 4, 5})
	f.Fuzz(func(t *testing.T, word []byte) {
		d, r := start("van@east", 1, 0, 1), wire.NewReader(word)
		d.HearStrays(time.Minute, time.Minute, &r, true)
		if told, _ := d.TellStrays(time.Minute); len(told) > 6*maxTopics {
			t.Errorf("it passes on %d bytes", len(told))
		}
		r = wire.NewReader(word)
		d.HearVan(&r)
	})
}

func TestAWantThatHasOvertakenItsNoticeKeepsNoSiteFromBeingSpared(t *testing.T) {
	e := newEast()
	e.run(time.Second, e.relay, e.holder)
	if e.base.Wanted(e.van.peer(), item.KeyOf("van@east", "new"), 7); !e.run(time.Second, e.relay, e.holder) {
		t.Error("the west is not spared")
	}
}

func TestAnAnswerGoesWithItsBodyAfterTheFeedHasLapsed(t *testing.T) {
	e := newEast()
	e.run(time.Second, e.relay, e.holder)
	e.holder.hold(e.now, 2)
	ask(e.now, e.base, e.van, e.holder)
	e.run(2 * wordLasts)
	answer := wire.NewReader(e.holder.Answer(0))
	e.relay.Hear(e.now, Peer{ID: e.holder.self}, &answer)
	if e.relay.hold(e.now, 2); e.relay.Fed() || e.relay.IsStray(0) {
		t.Errorf("the feed still counts: %t, and the new copy is a stray: %t", e.relay.Fed(), e.relay.IsStray(0))
	}
}

func TestBothKindsOfWordOfManySitesFitAState(t *testing.T) {
	d := start("mate@east", 1, 0, 1)
	for site := range item.DeviceID(maxTopics - 1) {
		d.strays.renew(0, topic{site, ofSite}, 0)
		d.strays.renew(0, topic{site, ofSiteEarly}, 0)
	}
	if word, tells := d.TellStrays(0); !tells || len(word) != 5*(maxTopics-1) {
		t.Errorf("it gives word: %t, of %d bytes", tells, len(word))
	}
}
