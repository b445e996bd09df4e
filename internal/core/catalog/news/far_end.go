package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// How long a far end's news has been lacking belongs to that device, and not to a connection: the next one goes on from there.

const (
	// farSlack is how old a far end's last word may be without being a sign of anything.
	farSlack = 8 * time.Second
	// returnsWithin is how soon a link works again if only its connection has broken, even over the slowest path.
	returnsWithin = 15 * time.Second
	// The radio may keep a device in one island with a far end whose link is cut, through another link. The news then comes that way, or causes
	// doubt within a minute. News that had been lacking for runsOnAfter is due before that, so its clock runs on for that minute.
	// It stops early if there is no sign of such a way by signComesIn, when word of this device's own link has lapsed.
	runsOnAfter, signComesIn = time.Minute - doubtAfter, linkWordLasts + 5*time.Second
)

// FarEnd is what is known of the catalog at the far end of a working link.
type FarEnd struct {
	// OwesOwn says that by its last word it may know of versions of this device's own items that have not come.
	OwesOwn bool

	share
	peer    item.DeviceID
	metAt   time.Duration
	levelAt time.Duration // this catalog has every edit that it had then
	// When it first said that it was settled, since this device's start, and last that it had told all of this device's own items.
	settledAt, ownAt time.Duration
	// Its oldest state that is still worth looking for. The same news may come by a quicker way, and the link would not know.
	theirs      state
	theirsAt    time.Duration
	late        lateVersion   // the oldest news that it has, by its last word, if that is lacking
	owed        claims.Bounds // whose news it has said that it owes
	statedAt    time.Duration // of its last state, which bounds nothing that it has had since
	toldAt      time.Duration // when it was last told the claims
	secondLooks []secondLook  // that it is owed
	// It was met before this device was level; and when it, or one beyond it, last lacked news that its own start waits for.
	ofStart   bool
	lackingAt time.Duration
	passed    bool // the start may have gone on without that news, which has yet to come
	// When it was last heard, and when its connection ended. Both are wire.Never while that is open.
	lastHeard, partedAt time.Duration
	runsOnFor           time.Duration // after lastHeard; see runsOnAfter
}

// Behind returns how long a far end may have had an edit that has not arrived, or 0 if its last word is that it has none.
func (f *FarEnd) Behind(now time.Duration) time.Duration {
	if behind := f.clock(now) - f.lackedFrom(); behind > farSlack {
		return behind
	}
	return 0
}

// clock returns up to when its news counts as lacking.
func (f *FarEnd) clock(now time.Duration) time.Duration {
	if f.runsOn(now) {
		return now
	}
	return min(now, f.lastHeard)
}

func (f *FarEnd) runsOn(now time.Duration) bool {
	return f.runsOnFor > 0 && f.lastHeard-f.lackedFrom() > runsOnAfter && now < f.lastHeard+f.runsOnFor
}

// lackedFrom may be before the far end had the news itself, which may have been late already.
func (f *FarEnd) lackedFrom() time.Duration {
	if f.late.version > 0 {
		return max(min(f.levelAt, f.late.from), f.metAt)
	}
	return max(f.levelAt, f.metAt)
}

// AppendWitness names to a far end the oldest news that it is owed.
func (n *News) AppendWitness(w *wire.Writer, i store.Index, waited time.Duration) {
	e := n.Store.Entry(i)
	witness{e.Key, e.Version, min(waited, maxClaim)}.write(w)
}

// HearWitness takes that, or the word that none is named.
func (n *News) HearWitness(sentAt time.Duration, f *FarEnd, r *wire.Reader, named bool) {
	namedAt := f.late.namedAt
	if f.late.version == 0 || namedAt <= f.levelAt {
		namedAt = sentAt
	}
	if f.late = (lateVersion{}); !named {
		return
	}
	if x := readWitness(r); r.OK() && n.lacks(x) {
		f.late = lateVersion{x, sentAt - x.waited, namedAt}
	}
}

// Owes takes a far end's word of whose news it has yet to tell.
func (f *FarEnd) Owes(sentAt time.Duration, owners claims.Owners) { f.owed.Add(sentAt, owners) }

// succeed goes on from a connection that has ended.
func (f *FarEnd) succeed(old *FarEnd) {
	if f.ownAt == wire.LongAgo {
		f.OwesOwn = f.OwesOwn || old.OwesOwn
	}
	f.metAt, f.levelAt = min(f.metAt, old.metAgain(f.metAt)), max(f.levelAt, old.levelAt)
}

// metAgain returns the metAt of a far end that has parted, and may have been in reach again since a time.
// Only a time in which the path cannot have worked is excused.
func (f *FarEnd) metAgain(since time.Duration) time.Duration {
	if outage := since - f.lastHeard; outage > 0 && !f.runsOn(since) {
		return f.lackedFrom() + outage
	}
	return f.metAt
}

// mayReturn reports whether a far end that has parted may be about to be linked again.
func (f *FarEnd) mayReturn(now time.Duration) bool {
	return now <= max(f.partedAt, f.lastHeard)+returnsWithin
}

// Approach takes a sign of life on a connection that does not work yet, since it may be waiting behind what the last one has left on the path.
// The clock of news that was lacking then runs on, but not for ever over a path that stays too slow.
func (n *News) Approach(now time.Duration, peer item.DeviceID, since time.Duration) {
	for _, f := range n.parted {
		if f.peer == peer && f.Behind(now) > 0 && now < f.partedAt+maxClaim {
			f.metAt, f.lastHeard = f.metAgain(since), now
		}
	}
}

// Meet begins to count a far end, which may have been in reach since some time before its connection opened.
func (n *News) Meet(peer item.DeviceID, since, openedAt time.Duration) *FarEnd {
	n.awaitOtherLinks(openedAt)
	f := &FarEnd{
		peer: peer, metAt: since, levelAt: wire.LongAgo, settledAt: wire.LongAgo, ownAt: wire.LongAgo, theirsAt: wire.LongAgo,
		lastHeard: wire.Never, partedAt: wire.Never, ofStart: !n.start.levelAfar, lackingAt: wire.LongAgo, toldAt: wire.LongAgo,
		statedAt: wire.LongAgo,
	}
	n.farEnds = append(n.farEnds, f)
	n.parted = slices.DeleteFunc(n.parted, n.handOn)
	return f
}

// Part ends Meet. A doubt that the far end has raised lasts until it has had the time to return.
func (n *News) Part(now, lastHeard time.Duration, f *FarEnd) {
	n.awaitRedial(now, f)
	n.farEnds = slices.DeleteFunc(n.farEnds, func(other *FarEnd) bool { return other == f })
	if len(n.farEnds)+len(n.Links.Neighbours()) > 0 {
		f.runsOnFor = min(now+signComesIn-lastHeard, time.Minute)
	}
	if f.lastHeard, f.partedAt = lastHeard, now; !n.handOn(f) {
		n.parted = append(n.parted, f)
	}
}

// handOn has the open connections to a device go on from one that has ended, and reports whether there is one.
func (n *News) handOn(old *FarEnd) (taken bool) {
	for _, f := range n.farEnds {
		if f.peer == old.peer {
			f.succeed(old)
			f.passed = f.passed || old.passed
			f.ofStart, taken = f.ofStart || old.ofStart && !n.isMatched(old) || old.passed, true
		}
	}
	return taken
}

// farEndsOfLate returns the far ends that are linked, and those that may be about to be again.
func (n *News) farEndsOfLate(now time.Duration) []*FarEnd {
	return slices.DeleteFunc(n.farEndsThatCount(now), func(f *FarEnd) bool { return now-returnsWithin > f.lastHeard })
}

// heedOtherWays looks for word of another link than the one that has been cut, and for news that is stuck on another way.
func (n *News) heedOtherWays(now time.Duration, f *FarEnd) {
	isOnAnother := func(c claims.Claim) bool { return c.Subject != f.subject() }
	if f.runsOn(now) && (now > f.partedAt+linkWordLasts && n.SiteIsLinked(now) || slices.ContainsFunc(n.claims.Open(now), isOnAnother)) {
		f.runsOnFor = time.Minute
	}
}

// farEndsThatCount also has those whose clock runs on.
func (n *News) farEndsThatCount(now time.Duration) []*FarEnd {
	n.parted = slices.DeleteFunc(n.parted, func(f *FarEnd) bool { return !f.mayReturn(now) && !f.runsOn(now) })
	return slices.DeleteFunc(slices.Concat(n.farEnds, n.parted), func(f *FarEnd) bool { return now-returnsWithin > f.lastHeard && !f.runsOn(now) })
}

// metAfar returns since when a link has led to a device, if one does.
func (n *News) metAfar(now time.Duration, peer item.DeviceID) (at time.Duration, linked bool) {
	at = now
	for _, f := range n.farEnds {
		if f.peer == peer {
			at, linked = min(at, f.metAt), true
		}
	}
	return at, linked
}
