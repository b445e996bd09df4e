package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// No digest explains a catalog that is hours old, or halfway through a backlog, so its neighbours must take it to have news of
// every owner. Before a long stream, a device therefore lists its old catalog to a richer one, who says what of that it lacks.
// Once that has been handed over the device has only what others have, as an empty one does, and its state says that it is copied.
//
// The list goes in sheets that each fill a frame. A crew's catalogs are cut alike, and a verdict names its sheet
// by the sum, so each is listed once for all. The device's own later writes are confirmed in the same way, unless a block has them.
const (
	// An old version is listed with the top of its key, in about listedBytes. A streamed one takes about streamedBytes.
	listedBytes, streamedBytes = 7, 16
	shortKey, fullKey          = 4, 8
	sheetBytes                 = noticeRoom - 24
	sumsPerQuestion            = sheetBytes/8 - 1
	maxListed                  = 255
	// A list is broken off once fewer than half of its sheets have had a verdict, but for the last sheetsOnTrust.
	sheetsOnTrust = 64
	// The last fewSheets are listed with no question, which would be two more frames to lose.
	fewSheets   = 3
	maxVerdicts = 8192

	// The stream waits for the proofs of a crew no longer than this.
	proofFirstFor = 35 * time.Second
	// An awaited version that no block has confirmed is listed after listAfter. After unconfirmedFor the state no longer says that it is copied.
	listAfter, unconfirmedFor = 4 * time.Second, 12 * time.Second
	// If the other side lacks more than this, the two are merging, and there is nothing to prove.
	maxAwaited = 1024
	// maxSinceStart bounds the changes that are undone for the list. Any others are listed as they are.
	maxSinceStart = 1 << 15
)

// proof is a filling device's account of where its versions are known. The zero value is none.
type proof struct {
	beganAt time.Duration
	// Only the word of a catalog with more than this one's mass of that time counts, so that no two devices rest on each other.
	// Standing is the least mass on whose word it rests.
	mass, standing uint64
	anchor         item.DeviceID   // a neighbour of the island whose word that is
	island         map[source]bool // the level devices whose word it is
	heardOfAt      time.Duration   // when one of those was last known to be within reach
	adrift         bool            // neither it nor the anchor is
	open           []sheet         // of the old catalog
	whole          uint64          // the sum of all that were, until this device has given its own verdict on that
	// What has come from a neighbour since is that one's to answer for. But this device cannot confirm it to others.
	unconfirmed map[store.Index]bool
	awaited     []unshared // oldest first

	peer           item.DeviceID
	due            time.Duration
	asked          int     // so many of the open sheets, or those that are left of them
	listing        []sheet // to be sent
	sent, openThen int     // since that list began, and when
	later          sheet   // of awaited versions
	laterAt        time.Duration
	othersUntil    time.Duration // so long a mate is taken to be at its proof
	listedAt       time.Duration
}

// unshared is a version that no other catalog is known to have.
type unshared struct {
	slot
	since time.Duration
}

type sheet struct {
	sum     uint64 // of its versions' IDs
	entries []slot // by version
}

func (p *proof) active() bool { return p.unconfirmed != nil }

func (p *proof) goesFirst(now time.Duration) bool {
	return (len(p.open) > 0 || now < p.othersUntil) && now < p.beganAt+proofFirstFor
}

func (p *proof) isOpen(sum uint64) bool {
	return slices.ContainsFunc(p.open, func(s sheet) bool { return s.sum == sum })
}

// noteRise follows each change of the catalog.
func (ps *pages) noteRise(i store.Index, old item.Version) {
	if ps.proof.active() {
		ps.proof.unconfirmed[i] = true
	} else if _, has := ps.atStart[i]; !has && ps.atStart != nil && len(ps.atStart) < maxSinceStart {
		ps.atStart[i] = old
	}
}

func (p *proof) await(s slot, since time.Duration) {
	if p.active() && !slices.ContainsFunc(p.awaited, func(a unshared) bool { return a.slot == s }) {
		p.unconfirmed[s.index], p.awaited = true, append(p.awaited, unshared{s, since})
	}
}

// confirm notes that a version is known elsewhere, where this catalog has another or the same.
func (p *proof) confirm(i store.Index, version, mine item.Version) {
	if !p.unconfirmed[i] {
		return
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(a unshared) bool { return a.index == i && a.version <= version })
	if version >= mine {
		delete(p.unconfirmed, i)
	}
}

// takesWord reports whether a sender of this standing can confirm anything.
func (n *News) takesWord(from item.DeviceID, standing uint64, of sources) bool {
	p := &n.pages.proof
	if !p.active() || standing <= p.mass || p.adrift {
		return false
	}
	for each := range of {
		if each > unknownSource && len(p.island) < maxSources && (p.anchor == 0 || len(p.open) > 0) {
			p.island[each] = true
		}
	}
	if p.anchor == 0 || len(p.open) > 0 && n.Links.Quality(from) > n.Links.Quality(p.anchor) {
		p.anchor = from
	}
	p.standing = min(p.standing, standing)
	return true
}

// hearOf notes that a level device has been within reach at a time, through however many mates.
func (p *proof) hearOf(level source, at time.Duration) {
	if p.island[level] {
		p.heardOfAt = max(p.heardOfAt, at)
	}
}

// keepsAnchor reports whether this device is still in the island that has confirmed its catalog. Another may lack any of it.
func (n *News) keepsAnchor() bool {
	p := &n.pages.proof
	if p.anchor == 0 || n.Links.Link(p.anchor) == nil {
		return p.anchor == 0
	}
	for _, g := range n.gaps.list {
		if !g.theirs.copied && g.theirs.mass >= p.standing && n.Links.Quality(g.peer) > n.Links.Quality(p.anchor) && n.Links.Linked(g.peer, p.anchor) {
			p.anchor = g.peer
		}
	}
	return true
}

const noStanding = 1<<(8*massBytes) - 1

// beginProof follows an offer, unless the backlog would come sooner than the list could go.
func (n *News) beginProof(now time.Duration, from item.DeviceID, o offer) {
	p := &n.pages.proof
	if p.active() || !n.order.copied && o.versions*streamedBytes < n.order.items()*listedBytes {
		return
	}
	*p = proof{beganAt: now, mass: n.order.mass, standing: noStanding, unconfirmed: map[store.Index]bool{}, island: map[source]bool{}, heardOfAt: wire.LongAgo, peer: from, listedAt: wire.LongAgo}
	p.due = now + time.Duration((2*(1-n.Links.Quality(from))+n.Rand.Float64())*float64(n.patience()))
	// Each of a crew has heard other news since its start, which would set their sheets apart.
	before := n.pages.atStart
	for i := range before {
		p.unconfirmed[i] = true
		if _, held := n.Store.Held(i); held || n.Store.Entry(i).OwnerID == n.self {
			p.await(n.order.slot(i), now)
		}
	}
	slices.SortFunc(p.awaited, func(a, b unshared) int { return inOrder(a.slot, b.slot) })
	n.pages.atStart, n.pages.verdicts.bySum = nil, nil // those have rested on its own catalog
	old := make([]slot, 0, n.order.items())
	for _, i := range n.order.between(bottom, aboveAll) {
		s := n.order.slot(i)
		if version, changed := before[i]; changed {
			s.version, s.hash = version, hashOf(n.Store.Entry(i).Key, version)
		}
		if s.version > 0 {
			old = append(old, s)
		}
	}
	slices.SortFunc(old, inOrder)
	for len(old) > 0 {
		s := n.cutSheet(old, shortKey)
		p.open, p.whole, old = append(p.open, s), p.whole^s.sum, old[len(s.entries):]
	}
}

// cutSheet returns the first. It ends at the lowest hash of its last quarter, so that one difference between two catalogs changes few sheets.
func (n *News) cutSheet(entries []slot, keyBytes int) (s sheet) {
	var w wire.Writer
	fit := n.writeSheet(&w, entries, keyBytes)
	end := fit
	for at := fit - 1; fit < len(entries) && at >= fit*3/4; at-- {
		if entries[at].hash < entries[end-1].hash {
			end = at + 1
		}
	}
	for _, e := range entries[:end] {
		s.sum ^= n.idIn(e)
	}
	s.entries = entries[:end]
	return s
}

// writeSheet returns how many of the entries have fitted.
func (n *News) writeSheet(w *wire.Writer, entries []slot, keyBytes int) (fit int) {
	last, began := item.Version(0), len(*w)
	for ; fit < min(len(entries), maxListed) && len(*w) < began+sheetBytes-2*fullKey; fit++ {
		e := entries[fit]
		w.Uint(uint64(e.version - last))
		w.Fixed(uint64(n.Store.Entry(e.index).Key)>>(64-8*keyBytes), keyBytes)
		last = e.version
	}
	return fit
}

func (n *News) sendSheet(to item.DeviceID, s sheet, keyBytes int) {
	w := n.beginPages(opSheet)
	w.Fixed(uint64(to), 4)
	w.Fixed(s.sum, 8)
	w.Byte(byte(keyBytes))
	n.writeSheet(w, s.entries, keyBytes)
	n.Out.Add(wire.Pages, *w)
}

// stepProof says whether the catalog is copied, sends so many frames at most, and returns when more will be due.
func (n *News) stepProof(now time.Duration, frames int) time.Duration {
	p, o := &n.pages.proof, n.order
	if n.start.level {
		o.wasEmpty, n.pages.atStart = false, nil
	}
	if !p.active() {
		return wire.Never
	}
	behind := n.fills() || !n.start.level || slices.ContainsFunc(n.gaps.list, func(g *gap) bool { return g.leads(now, o.mass) })
	// A link at the edge of range comes and goes, and no new proof begins in the middle of a stream.
	p.adrift = !n.keepsAnchor() && now > p.heardOfAt+unconfirmedFor
	if !behind || len(p.awaited) > maxAwaited || p.adrift && !n.fills() {
		*p = proof{}
	}
	if !p.active() || p.adrift {
		o.copied = false
		return wire.Never
	}
	if len(p.open) == 0 {
		if v := &n.pages.verdicts; p.whole != 0 && len(p.awaited) == 0 { // one word does for mates that have missed many verdicts
			v.keep(p.whole, sheetVerdict{rest: p.whole})
			v.owed, v.due, p.whole = append(v.owed, p.whole), min(v.due, now+n.turn(0, 0.5)), 0
		}
		return n.listAwaited(now)
	}
	if now < p.due {
		return p.due
	}
	for ; frames > 0 && len(p.listing) > 0; frames-- {
		n.sendSheet(p.peer, p.listing[0], shortKey)
		p.listedAt = now
		n.noteBacklog(now, false)
		switch p.listing, p.sent = p.listing[1:], p.sent+1; {
		case p.sent > sheetsOnTrust+2*(p.openThen-len(p.open)): // a mate may be better heard
			p.listing, p.due = nil, now+wire.Between(n.Rand, 4*n.patience(), 6*n.patience())
		case len(p.listing) == 0:
			p.due = now + n.patience()/2
		}
	}
	if len(p.listing) > 0 || now < p.due {
		return max(p.due, now+n.hop())
	}
	if p.due = now + wire.Between(n.Rand, n.patience()/2, 3*n.patience()/2); len(p.open) <= sumsPerQuestion {
		p.due = now + wire.Between(n.Rand, 4*n.hop(), n.patience())
	}
	if p.peer = n.judgeOf(now); p.peer != 0 && len(p.open) <= fewSheets {
		for _, s := range p.open {
			n.sendSheet(p.peer, s, shortKey)
		}
	} else if p.peer != 0 {
		w := n.beginPages(opSums)
		w.Fixed(uint64(p.peer), 4)
		w.Fixed(p.whole, 8)
		p.asked = min(len(p.open), sumsPerQuestion)
		for _, s := range p.open[:p.asked] {
			w.Fixed(s.sum, 8)
		}
		n.Out.Add(wire.Pages, *w)
	}
	return p.due
}

// judgeOf returns whom to ask for verdicts, or 0. A long list needs the best link. The last sheets need a level device, or a mate that hears one.
func (n *News) judgeOf(now time.Duration) item.DeviceID {
	if checker := n.chooseChecker(now, true); checker != 0 && len(n.pages.proof.open) <= sumsPerQuestion && n.Rand.IntN(4) > 0 {
		return checker
	}
	return n.bestFeeder(now, true)
}

// listAwaited asks about the oldest versions that have waited too long for a block.
func (n *News) listAwaited(now time.Duration) time.Duration {
	p, oldest := &n.pages.proof, now
	for _, a := range p.awaited {
		oldest = min(oldest, a.since)
	}
	if n.order.copied = now < oldest+unconfirmedFor; now < max(p.laterAt, oldest+listAfter) {
		return max(p.laterAt, oldest+listAfter)
	}
	p.laterAt = now + wire.Between(n.Rand, 4*n.hop(), n.patience()) // in a jam, half of such questions fail
	if peer := n.bestFeeder(now, true); peer != 0 {
		var entries []slot
		for _, a := range p.awaited[:min(len(p.awaited), sheetBytes/(2*fullKey)-1)] {
			entries = append(entries, a.slot)
		}
		slices.SortFunc(entries, inOrder)
		p.later = n.cutSheet(entries, fullKey)
		n.sendSheet(peer, p.later, fullKey)
	}
	return p.laterAt
}

// yieldProof follows a frame of another's proof, whose verdicts may do for this device too. Who is heard best goes on first.
func (n *News) yieldProof(now time.Duration, to item.DeviceID) {
	p := &n.pages.proof
	if len(p.open) <= fewSheets || now < p.listedAt+n.patience() {
		return
	}
	if len(p.open) <= sumsPerQuestion { // its own question is short, and so is the list that may follow
		p.due = now + wire.Between(n.Rand, 4*n.hop(), n.patience())
	} else {
		p.due = max(p.due, now+time.Duration((1+3*(1-n.Links.Quality(to))+n.Rand.Float64())*float64(n.patience()*2/3)))
	}
}

func (n *News) hearVerdicts(now time.Duration, from item.DeviceID, r *wire.Reader, fields field.List) {
	p, standing, ends := &n.pages.proof, r.Fixed(massBytes), item.DeviceID(r.Fixed(4))
	if !p.active() || standing <= p.mass {
		return
	}
	value, _ := fields.Value(tagSources)
	told := wire.NewReader([]byte(value))
	open, of := len(p.open), n.readSourcesOf(now, from, &told)
	for r.More() {
		sum := r.Fixed(8)
		found := sheetVerdict{rest: sum}
		if r.Byte() == 0 {
			found = sheetVerdict{slices.Clone(r.Bytes(maxListed)), r.Fixed(8)}
		}
		is := func(s sheet) bool { return s.sum == sum }
		if at := slices.IndexFunc(p.open, is); r.OK() && sum == p.whole && found.rest == sum && n.takesWord(from, standing, of) {
			p.open, p.listing, p.asked = nil, nil, 0
		} else if r.OK() && at >= 0 && n.takesWord(from, standing, of) {
			n.takeVerdict(now, p.open[at], found, nil)
			n.pages.verdicts.keep(sum, found)
			p.open, p.listing, p.asked = slices.Delete(p.open, at, at+1), slices.DeleteFunc(p.listing, is), p.asked-b2i(at < p.asked)
		} else if r.OK() && is(p.later) && n.takesWord(from, standing, of) {
			n.takeVerdict(now, p.later, found, of)
			p.later, p.laterAt = sheet{}, min(p.laterAt, now+n.patience()*time.Duration(b2i(len(found.lacked) > 0)))
		}
		if v := &n.pages.verdicts; r.OK() && v.passedOn[sum] && n.takesWord(from, standing, of) {
			delete(v.passedOn, sum)
			v.keep(sum, found)
			v.owed, v.due = append(v.owed, sum), min(v.due, now+n.hop())
			n.pedigree.restOn(of)
		}
	}
	if len(p.open) < open {
		n.pages.fill.aliveAt = now
		n.pages.fill.senderOf(now, from)
		n.pedigree.restOn(of)
		n.pedigree.proved = n.pedigree.proved || len(p.open) == 0 && p.beganAt >= n.pedigree.at
	}
	switch {
	case ends == n.self && from == p.peer && len(p.listing) == 0:
		if p.asked > sumsPerQuestion/2 { // it has seen few of them, and so few of the others
			p.asked = len(p.open)
		}
		p.openThen, p.sent = len(p.open), 0
		p.listing, p.due, p.asked, p.listedAt = slices.Clone(p.open[:min(p.asked, len(p.open))]), now, 0, now
	case len(p.open) < open && open > sumsPerQuestion:
		n.yieldProof(now, from)
	}
}

// takeVerdict hands over what the other lacks. If the rest do not add up, the top of a key has stood for another's, and all are in question.
func (n *News) takeVerdict(now time.Duration, s sheet, found sheetVerdict, of sources) {
	p, rest, old := &n.pages.proof, s.sum, of == nil
	lacked := func(place int) bool { return slices.Contains(found.lacked, byte(place)) }
	for place, e := range s.entries {
		if lacked(place) {
			rest ^= n.idIn(e)
		}
	}
	for place, e := range s.entries {
		switch {
		case rest == found.rest && !lacked(place):
			if !old {
				p.confirm(e.index, e.version, n.order.version(e.index))
				n.trace(e.index, e.version, of)
			}
		case old:
			p.await(e, now-listAfter)
			n.pedigree.doubt(e.index, n.pedigree.at)
		default:
			q := n.flood.add(e.index, now, false)
			q.forced, q.describe = true, true
		}
	}
}
