package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
)

const (
	behindAfter = 5 * time.Second
	doubtAfter  = claims.DoubtAfter
	// lastClaimAfter is when a device renews a claim at the latest, since that has still to cross the island.
	lastClaimAfter = 50 * time.Second

	// A gap that only begins to count when its last state is over a minute old has no deadline left to keep. Nearly always its news has long come,
	// and its state is just too old to explain. So others have answerFor to say that, before its claim stops the whole island.
	answerFor = 10 * time.Second

	// takeOverAt is the oldest that a gap is when it comes back from those who attended to its neighbour.
	// With their doubtAfter, that makes the promised minute.
	takeOverAt = 20 * time.Second

	// A link that was sound must be poor both ways for this long before its gap is excused.
	credibleFor = 8 * time.Second

	// unheardFor is how long two devices that are both drowned are taken to have been together before either heard the other.
	// That cannot be known, so it is enough to put them in doubt as soon as their link has shown itself to be drowned.
	unheardFor = doubtAfter - link.SettlesIn
)

// evidence is what a gap says about the convergence promise. Its clock runs from the first sign of the gap, or earlier
// if the neighbour says so. Only that neighbour's word can set it back, and only unanswered calls can end it unheard.
type evidence struct {
	from      time.Duration
	excusedAt time.Duration // nothing sets it back further
	wellFrom  time.Duration // the same as far as this device hears: what it tells that neighbour
	credible  bool          // the link has been sound since then
	soundAt   time.Duration // when it last was
	live      bool          // it is no recording, which must not stop a whole island
	// A credible gap counts unless another neighbour stands for it. Who does keeps changing, so that must not reset its age.
	counts              bool
	countedAt, answerBy time.Duration // when it last counted; see answerFor
	attended            bool          // others have been seen to do so since its last state
	present             bool          // it is known to be there still, with its news
	calls               int           // unanswered
	sudden              bool          // it was already close when it was first sighted, and has not been level with this device since
	drowned             bool          // its frames are known to have been lost to interference
	faint               bool          // when it was last heard, that was seldom, though it stood close
	// A sudden one that was hardly heard even so is smothered, and may have been there before its first frame.
	smothered  bool
	firstHeard time.Duration
	agreed     *agreement
	unheard    spell
}

// excuse notes a moment at which the link was too poor to join an island.
func (e *evidence) excuse(at time.Duration) {
	e.from, e.wellFrom, e.excusedAt = max(e.from, at), max(e.wellFrom, at), max(e.excusedAt, at)
	e.credible, e.counts, e.drowned, e.sudden, e.smothered = false, false, false, false, false
}

// verdict is what a device makes of its own evidence, once a second.
type verdict struct {
	behindFor        time.Duration  // the longest that it has lacked any news
	overdue, doubted claims.Owners  // whose news it may have lacked for overdueAfter, and for doubtAfter
	bySite           []claims.Claim // the doubt that spares some sites, which is not in doubted
	wantsTally       bool
}

// add notes that news may have been lacking since a time, of the owners that beyond gives for each time.
func (v *verdict) add(now, since time.Duration, beyond func(at time.Duration) claims.Owners) {
	if v.behindFor = max(v.behindFor, now-since); now > since+overdueAfter {
		v.overdue = v.overdue.Or(beyond(now - overdueAfter))
	}
	if now > since+doubtAfter {
		v.doubted = v.doubted.Or(beyond(now - doubtAfter))
	}
}

func ofAnyOwner(time.Duration) claims.Owners { return claims.All() }

// Behind reports whether news is known to exist that has not arrived here. Only Tick changes it.
func (n *News) Behind() bool { return n.verdict.behindFor > behindAfter || n.InDoubt() }

func (n *News) late() bool { return n.verdict.behindFor > overdueAfter }

// InDoubt reports whether the device Doubts any owner's items. Only Tick changes it.
func (n *News) InDoubt() bool {
	return !n.doubted.IsEmpty() || len(n.beyondAsking)+len(n.verdict.bySite) > 0
}

// Doubts reports that the device may have lacked news of an owner's items for so long that its copies may not be served.
func (n *News) Doubts(owner item.DeviceID) bool { return n.DoubtsVersion(owner, 0) }

// DoubtsVersion is Doubts for one of them.
func (n *News) DoubtsVersion(owner item.DeviceID, v item.Version) bool {
	return n.doubted.Has(owner) || n.mayBeBeyondAsking(owner, v) ||
		slices.ContainsFunc(n.verdict.bySite, func(c claims.Claim) bool { return n.isAbout(&c, owner) })
}

// judge decides which owners are in doubt.
func (n *News) judge(now time.Duration) {
	v, before := &n.verdict, n.verdict.doubted
	*v = verdict{behindFor: n.lateness.age(now)}
	v.add(now, now-n.start.lateBy(now), ofAnyOwner)
	n.claims.Tellings, n.claims.Jammed = n.tellings, n.jam > 0
	n.reviewFarEnds(now)
	n.reviewQuotes(now)
	n.claims.Review(now)
	var lasting []*gap
	for _, g := range slices.Clone(n.gaps.list) {
		if n.takeAnswers(now, g) {
			continue
		}
		if g.counts = n.bearsOnPromise(now, g); g.counts && n.weighGap(now, g, v) {
			lasting = append(lasting, g)
		}
	}
	n.pressGaps(now, lasting)
	n.weighTwinGaps(now)
	n.weighFarEnds(now, v)
	// Gaps come and go with their links, so a doubt lasts while any that may hide the same news is overdue.
	v.doubted = v.doubted.Or(before.And(v.overdue))
	n.weighClaims(now)
	n.keepTelling()
	n.planTelling(now)
}

// weighClaims adds the doubt of the island to the verdict.
func (n *News) weighClaims(now time.Duration) {
	if n.Apart {
		n.doubtsAllUntil = now + claims.Lasts // by then it has gaps to those that it has found
	}
	if n.doubted, n.beyondAsking = n.verdict.doubted, n.beyondAsking[:0]; now < n.doubtsAllUntil {
		n.doubted = claims.All()
	}
	for _, c := range n.claims.Open(now) {
		if c.Ripe && (c.OneWay || c.Subject == claims.Nobody) {
			n.beyondAsking = append(n.beyondAsking, c)
		}
		switch {
		case !c.Ripe || c.OneWay || c.Below != item.MaxVersion:
		case c.Spares.IsEmpty():
			n.doubted = n.doubted.Or(c.Lacking)
		default:
			n.verdict.bySite = append(n.verdict.bySite, c)
		}
	}
	if !n.doubted.IsEmpty() {
		n.verdict.behindFor = max(n.verdict.behindFor, doubtAfter)
	}
}

// bearsOnPromise reports whether a gap's neighbour may be in this island, and no other device stands for it.
func (n *News) bearsOnPromise(now time.Duration, g *gap) bool {
	l := n.Links.Link(g.peer)
	n.weighLink(now, g, l)
	// A link that works one way has narrower claims, or one broken radio would stop an island.
	if n.weighOneWay(now, g, l); l != nil && l.OneWay() {
		return false
	}
	if g.attended = g.attended || g.credible && n.attended(now, g, l); g.attended && (l == nil || !l.Good()) {
		g.from = max(g.from, now-takeOverAt)
	}
	return g.credible && !g.attended && (l == nil || now <= g.since+behindAfter || n.stuck(now, g) || !n.bypassed(now, l))
}

// heard reports whether a gap's neighbour is still there, and the gap still open.
// One to more mass surely is. Any other may have been closed in a way that only a new state can show.
func (n *News) heard(now time.Duration, g *gap) bool {
	l := n.Links.Link(g.peer)
	return l != nil && !l.Silent() && (g.theirs.mass > n.order.mass || now < g.heardAt+silentAfter)
}

// weighGap reports whether the gap is ground for claims.
func (n *News) weighGap(now time.Duration, g *gap, v *verdict) bool {
	beyond := func(at time.Duration) claims.Owners { return n.beyond(g.peer, at) }
	// A neighbour that is hardly heard may have had news since its first frame, or before. But its gap may also be no more than
	// news in flight, so the flood gets its time. What came before that frame is a guess, and makes no claim.
	if g.smothered && now > g.since+behindAfter {
		if v.add(now, max(g.firstHeard-unheardFor, n.gaps.included[g.peer].at, n.start.at), beyond); now > g.since+overdueAfter {
			g.from = min(g.from, max(g.firstHeard, n.gaps.included[g.peer].at))
		}
	}
	l, begun, heard := n.Links.Link(g.peer), n.begun(g), n.heard(now, g)
	v.wantsTally = v.wantsTally || heard && (now > begun+claims.MakeAfter || g.smothered || n.claims.Names(now, g.peer))
	if now > begun+doubtAfter || heard && (g.richer || n.drowned(l)) {
		v.add(now, g.from, beyond)
		v.behindFor = max(v.behindFor, now-begun)
	}
	// A ripe claim stops reads in the whole island, so one on a neighbour that may have left waits.
	if g.countedAt < g.heardAt+behindAfter && now > g.heardAt+maxClaim {
		g.answerBy = now + answerFor
	}
	g.countedAt = now
	g.present = (heard || g.drowned || now > begun+lastClaimAfter) && now >= g.answerBy && !n.mayBeAnswered(&g.theirs, g.heardAt)
	return g.live && !(g.theirs.copied && n.order.copied)
}

// mayBeAnswered reports whether late news has come since a state was heard, which may be all that it had. Only a new state can tell.
func (n *News) mayBeAnswered(theirs *state, heardAt time.Duration) bool {
	return heardAt <= n.mendedAt && theirs.mass <= n.order.mass
}

// weighLink notes whether a gap's link may join the two in one island. A link that is down has said nothing to the contrary.
func (n *News) weighLink(now time.Duration, g *gap, l *link.Link) {
	if l == nil {
		return
	}
	regard := l.Regard()
	g.drowned = g.drowned && !n.Links.Far(l)
	if n.Links.Far(l) || l.Placeless() {
		g.faint = false
	} else if l.Located && now < l.HeardAt()+time.Second { // or the frames with its position have only been lost
		g.faint = n.Links.Close(l) && !n.Links.Steady(l)
	}
	firstHeard, levelAt := now-l.Age, n.gaps.included[g.peer].at
	g.sudden = g.sudden || l.Sudden() && levelAt < firstHeard && g.excusedAt < firstHeard
	near, live := regard.Well || n.Links.Close(l), g.richer || n.Proven(g.peer)
	smothered := g.sudden && l.Smothered() && n.Links.Close(l) && !n.Links.Steady(l)
	// Without positions, or a good link to go by, one that interference spoils at both ends looks like a long one.
	// So any counts that is worth asking over.
	sound := n.sound(l) || g.faint && !l.Located || (l.Placeless() || n.Links.Good().Empty()) && now < g.heardAt+silentAfter && l.Quality() >= usableLink
	switch {
	case l.OneWay():
		if !n.sound(l) {
			g.excuse(now)
		} else if g.calls >= drownedCalls { // until then it may only be drowned
			g.from, g.credible = now, false
		}
	// A neighbour with less may yet have something that this device lacks. But it may also be a recording.
	// To disprove that takes frames both ways within a second, for which a smothered one cannot wait.
	case (near || sound) && live || smothered:
		// One lost beacon can make a neighbour say that it hears poorly. From before the gap, that is no word against a good link.
		if !g.credible && !near && !(l.Good() && regard.At < g.since) {
			g.excuse(now - credibleFor) // it has only just begun to carry frames, and will now carry the news
		}
		if g.credible, g.soundAt, g.live = true, now, g.live || live; smothered && !g.smothered {
			g.smothered, g.firstHeard = true, firstHeard
		}
	case regard.At > 0 && !regard.Well && !sound && (!g.credible || now > g.soundAt+credibleFor):
		g.excuse(regard.At)
	}
}

// sound reports whether this device's own measures put a neighbour within the reach of a good link.
func (n *News) sound(l *link.Link) bool { return l.Good() || n.Links.Steady(l) || n.Links.Close(l) }

// attended reports whether a neighbour that is seldom heard here is better heard by others, who get its news or make claims.
func (n *News) attended(now time.Duration, g *gap, l *link.Link) bool {
	good := l != nil && l.Good()
	// No filter can list a crowd, and calls are too rare there to show in time who has left. So a gap counts only while states show it
	// to be open, or have shown it to be old. One that may be empty is left to those with good links to it, of which a crowd has many.
	crowd := n.Links.Crowded() || len(n.Links.Neighbours()) > 2*maxNamed && unansweredCalls*n.callPause() > doubtAfter
	shown := n.heard(now, g) && (g.richer || good) || good && g.heardAt > n.begun(g)+doubtAfter
	if crowd && n.Air.Hushed(now) && !shown {
		return true
	}
	// Two devices whose links flap must not leave it to each other.
	return !good && !n.stuck(now, g) && !(n.heard(now, g) && n.Links.Steady(l)) && n.Links.Attended(g.peer, func(via item.DeviceID) bool {
		return n.gaps.included[via].at > g.heardAt // this device has since had all that it has
	})
}

// stuck reports that news has surely been lacking for so long that no nearer neighbour can be relied on.
func (n *News) stuck(now time.Duration, g *gap) bool {
	return g.lead > n.order.mass && now > g.leadAt+claims.MakeAfter
}

// bypassed reports whether a neighbour's news would also come through a nearer one, which has the better link to it and
// makes a claim if that fails. The links that are left still join every island.
func (n *News) bypassed(now time.Duration, far *link.Link) bool {
	return slices.ContainsFunc(n.Links.Neighbours(), func(via *link.Link) bool {
		g := n.gaps.byPeer[via.ID]
		return link.Between(via, far) && now < via.HeardAt()+silentAfter && (g == nil || g.richer || now < g.since+overdueAfter)
	})
}
