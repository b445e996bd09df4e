package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// A device's state goes in every beacon, and sooner if something rides with it that cannot wait.
// The flags below its count of guessed ages say what does, in their order. Echoes of greetings fill the rest.
const (
	hasHails = 1 << iota
	isCatchingUp
	isStarting
	hasWitness
	hasDoubt
	hasAlarm
	hasAllClear
	hasQuotes
	hasTally
	wantsTally
	hasAcquittals
	hasDisplaced
	hasEarlier
	hasOneWayWord
	hasOpenTally
	hasSecondLooks
	hasHold
	hasLinkWord
	hasCaughtUp // no more is to follow its witness
	headBits    = iota
)

// riderRoom is what the longest digest, its mass and flags, and the most echoes leave of a message.
const riderRoom = wire.MaxMessageBytes - maxDigestBytes - 32 - 4*maxEchoes

// digestSpan is how far back the changes that a beacon's digest can explain should reach.
const digestSpan = 10 * time.Second

// digestBytes is as much of the digest as the pace of changes calls for.
func (n *News) digestBytes(now time.Duration) int {
	return min(minDigestBytes+n.changesSince(now-digestSpan)/8, maxDigestBytes)
}

// mayLag reports whether this catalog may be further behind than a digest of the usual length can show.
// Its neighbours would then take it for one with other news. That length follows what has come, so it shrinks just when nothing does.
func (n *News) mayLag(now time.Duration) bool {
	return now < n.tallies.askedAt+silentAfter || slices.ContainsFunc(n.gaps.list, func(g *gap) bool { return g.leads(now, n.order.mass) })
}

// leads reports whether the neighbour has had more than a mass for longer than the flood takes.
func (g *gap) leads(now time.Duration, mass uint64) bool {
	return g.lead > mass && now > g.leadAt+behindAfter
}

// SendBeacon is SendLevel for a beacon.
func (n *News) SendBeacon(now time.Duration) {
	n.tallies.beacons += b2i(len(n.Links.Neighbours()) > 0 || now > n.start.at+deafAfter) // until then it may only not have heard them yet
	n.SendLevel(now)
}

// SendLevel says what state the catalog is in, and echoes the greetings heard.
func (n *News) SendLevel(now time.Duration) {
	var riders wire.Writer
	head := n.ages.count << headBits
	rides := func(flag int, does bool) bool {
		head |= flag * b2i(does)
		return does
	}
	called := len(n.calls.callers) > 0
	hails := n.dueHails(now)
	if rides(hasHails, len(hails) > 0) {
		writeHails(&riders, hails)
	}
	rides(isCatchingUp, len(n.start.echoes) > 0 && n.catchingUp(now))
	if len(n.start.echoes) > 0 {
		if holdsFor := n.holdsStartsFor(now); rides(hasHold, holdsFor > 0) {
			writeHold(&riders, holdsFor)
		}
	}
	if left := n.linkWordLeft(now); rides(hasLinkWord, left > 0) {
		riders.Age(left, time.Second)
	}
	late := n.witness(now)
	if rides(hasWitness, late.waited > 0) {
		late.write(&riders)
		rides(hasCaughtUp, n.lateness.endedAt > n.lateness.last.at && !n.expectsLateNews(now))
	}
	rides(isStarting, !n.start.level)
	if rides(hasDoubt, !n.doubted.IsEmpty()) {
		owners(n.doubted.Lots()).write(&riders)
	}
	told := n.claims.Tell(now, n.roomForClaims())
	fields := n.withSite(n.withStrays(now, claimsField(now, told), nil))
	room := riderRoom - len(fields)
	alike, everywhere := alarmsOf(told)
	if rides(hasAlarm, alike.lots != 0) {
		alike.write(now, &riders)
	}
	if rides(hasOneWayWord, everywhere.lots != 0) {
		everywhere.writeWithCeiling(now, &riders)
	}
	if quotes := n.quotesFor(now, told, room-len(riders)-tallyBytes); rides(hasQuotes, len(quotes) > 0) {
		writeQuotes(now, &riders, quotes)
	}
	trades := n.owesTally(now)
	if trades {
		n.tallies.sentAt = now
		rides(wantsTally, n.verdict.wantsTally)
	}
	// Whoever lacks so late a witness would doubt all owners before it could ask.
	alarming := late.waited > doubtAfter-2*tallyEvery && n.jam == 0
	if rides(hasTally, trades || alarming || n.tallies.beacons >= beaconsPerTally) {
		n.writeTally(&riders)
	}
	if sum := n.Items.DisplacedSum(); rides(hasDisplaced, sum != 0) {
		riders.Fixed(uint64(sum), 4)
	}
	if n.Stating != nil {
		n.Stating(now)
	}
	w, digestBytes := n.writer(), n.digestBytes(now)
	if called || n.mayLag(now) {
		digestBytes = min(max(2*digestBytes, askDigestBytes), maxDigestBytes)
	}
	if now < n.gaps.quotedAt+silentAfter && n.busy(now) && n.jam == 0 { // those who hear the quote may have had many more changes
		digestBytes = maxDigestBytes
	}
	if (called || trades) && len(riders)+digestBytes+2*massBytes <= room {
		if earlier, ok := n.earlierState(now); rides(hasEarlier, ok) {
			earlier.write(&riders, digestBytes)
		}
	}
	if a, open := n.openTally(now); rides(hasOpenTally, open != 0 && len(hails) == 0 && len(riders)+openTallyBytes(open) <= room) {
		writeOpenTally(&riders, a.last, open)
	}
	if looks := n.tallies.secondLooks; rides(hasSecondLooks, len(looks) > 0 && len(riders)+secondLooksBytes(looks) <= room) {
		writeSecondLooks(&riders, looks)
	}
	n.tallies.secondLooks = nil
	n.order.write(w, digestBytes)
	w.Uint(uint64(head))
	w.Raw(riders)
	for _, token := range n.start.echoes {
		w.Fixed(uint64(token), 4)
	}
	n.Out.AddWith(wire.Level, *w, fields)
	// A device that is starting will ask for itself, and calls and traded tallies go alone.
	if len(n.start.echoes) == 0 && len(hails) == 0 && !trades {
		n.sendReminders(now, now)
		n.reciteWithState(now)
	}
	if !n.reminders.unheard || now > n.reminders.since+overdueAfter {
		n.reminders = reminders{}
	}
	n.start.echoes, n.levelDue, n.retellings = n.start.echoes[:0], wire.Never, max(n.retellings-1, 0)
	n.planTelling(now)
	n.sampleAge(now)
}

// HearLevel takes a neighbour's state, and reports whether this catalog includes all of the neighbour's.
func (n *News) HearLevel(now time.Duration, from item.DeviceID, r *wire.Reader, fields field.List) (includes bool) {
	theirs, head := readState(r), int(r.Uint((store.MaxEntries+1)<<headBits-1))
	var (
		hails             []hail
		late              witness
		alike, everywhere alarm
		quotes            []quote
		tallied           *tally
		earlier           state
		looks             []secondLook
	)
	if head&hasHails != 0 {
		hails = readHails(r)
	}
	echo := echoed{starting: head&isStarting != 0, catchingUp: head&isCatchingUp != 0}
	if head&hasHold != 0 {
		echo.holdsFor = readHold(r)
	}
	if head&hasLinkWord != 0 {
		n.hearLinkWord(now, r)
	}
	if head&hasWitness != 0 {
		late = readWitness(r)
	}
	if head&hasDoubt != 0 {
		readOwners(r)
	}
	if head&hasAlarm != 0 {
		alike = readAlarm(now, r)
	}
	if head&hasAllClear != 0 {
		readAlarm(now, r)
	}
	if head&hasOneWayWord != 0 {
		everywhere = readAlarmWithCeiling(now, r)
	}
	if head&hasQuotes != 0 {
		quotes = readQuotes(now, r)
	}
	if head&hasTally != 0 {
		tallied = readTally(r)
	}
	if head&hasAcquittals != 0 {
		skipAcquittals(r)
	}
	if head&hasDisplaced != 0 {
		theirs.displaced = uint32(r.Fixed(4))
	}
	if head&hasEarlier != 0 {
		earlier = readState(r)
	}
	if head&hasOpenTally != 0 && n.hearOpenTally(r, &n.tallies.secondLooks) && !n.Links.Crowded() { // or some beacon is about to go
		n.levelDue = min(n.levelDue, now+n.turn(0, 0.5))
	}
	if head&hasSecondLooks != 0 {
		looks = readSecondLooks(r)
	}
	if !r.OK() {
		return false
	}
	foreignNames := n.hearSite(now, fields)
	n.hearStrays(now, now, fields, nil)
	n.noteStarting(now, from, echo.starting)
	for r.More() {
		n.hearEcho(now, from, uint32(r.Fixed(4)), &theirs, echo)
	}
	if l := n.Links.Link(from); theirs.displaced != 0 && l != nil && !l.OneWay() { // or it could not be asked
		if slices.Contains(n.start.echoers, from) {
			n.hearVoucher(from, theirs.displaced, now >= n.start.gatherUntil)
		} else {
			n.Items.HearDisplacedSum(from, theirs.displaced, false)
		}
	}
	// Whatever this catalog has beyond the neighbour's is young, and so measured.
	guessed := head >> headBits
	if includes = n.heardState(now, from, &theirs); includes && (guessed < n.ages.count || n.ages.disproved) && theirs.mass > 0 && n.Links.Quality(from) >= usableLink {
		n.surveyAges(now)
	}
	if g := n.gaps.byPeer[from]; g != nil {
		g.foreign = foreignNames
	}
	if includes {
		n.remind(now, from, &theirs)
		n.takeSecondLooks(looks)
	}
	mayFollow := head&(hasWitness|hasCaughtUp) == hasWitness
	if includes && from == n.lateness.from && !mayFollow && head&(isStarting|hasDoubt|hasQuotes) == 0 {
		n.lateness.endedAt = now
	}
	if head&wantsTally != 0 && theirs.fingerprint() != n.order.fingerprint() {
		n.tallies.askedAt = now
	}
	if head&hasEarlier != 0 {
		n.hearEarlier(now, from, &earlier)
	}
	for _, h := range hails {
		n.hearHail(now, from, h)
	}
	n.hearWitness(now, from, late)
	n.hearTally(now, from, tallied)
	if g := n.gaps.byPeer[from]; g != nil && n.Proven(from) && late.waited > 0 {
		g.witness = lateVersion{late, max(now-late.waited, n.metAt(now, from)), now}
	}
	list, hasClaims := readClaims(now, fields)
	warns := hasClaims || head&(hasAlarm|hasQuotes|hasOneWayWord) != 0
	isTwin := n.hearTwinState(now, from, &theirs, includes)
	if n.noteUnproven(now, from, warns || isTwin || head&hasWitness != 0); warns && (n.Proven(from) || n.cannotProve(from)) {
		teller := n.tellerOf(now, from, &theirs)
		if !hasClaims {
			list = n.claimsIn(now, teller, quotes, alike, everywhere)
		}
		n.hearClaims(now, teller, warnings{list, quotes})
	}
	n.planTelling(now)
	return includes
}

// noteUnproven follows a state. A sender proves itself unasked only by naming a frame of the last second that was heard here too,
// which on quiet or lossy air can take minutes. Until then its warnings count for nothing, and nor does a gap to it if it has less.
func (n *News) noteUnproven(now time.Duration, from item.DeviceID, warns bool) {
	g, l := n.gaps.byPeer[from], n.Links.Link(from)
	matters := warns || g != nil && !g.live && now > g.since+behindAfter
	n.wantsProof = matters && l != nil && l.Quality() >= usableLink && !n.Proven(from)
}

// cannotProve reports whether a neighbour would hear no challenge. Its warnings count as they are, as its gap does.
func (n *News) cannotProve(id item.DeviceID) bool {
	l := n.Links.Link(id)
	return l != nil && l.Unheard()
}

// WantsProof reports whether the state that has just been heard is worth a challenge to its sender.
func (n *News) WantsProof() bool { return n.wantsProof }
