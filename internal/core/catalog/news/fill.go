package news

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A fill is given up once no stream has been heard of for stalledAfter, or no block has come for fruitlessAfter.
	// Comparisons then have their turn for stalledAfter.
	stalledAfter, fruitlessAfter = 12 * time.Second, time.Minute
	// maxStretches fit one message.
	maxStretches = 40
	// shortMargin allows for how much the pieces that are overheard vary from block to block.
	shortMargin = 0.15
	// A delivery is measured over about so many pieces, and begins as the link's quality would have it for a quarter of them.
	measuredPieces = 128
)

// fill is a device's taking of a stream. Meanwhile it compares with nobody: all that a crew would ask each other is on its way.
type fill struct {
	offer
	lacks            stretches
	aliveAt          time.Duration // when a stream, or the proof before it, was last known to go on
	tookAt           time.Duration // the last block
	restUntil        time.Duration
	wantAt, passedAt time.Duration

	fedAt    time.Duration // when the last piece was heard
	asked    item.DeviceID
	short    float64 // the share of a block that the pieces of all but the asked neighbour have lately left lacking
	senders  map[item.DeviceID]*sender
	arriving []*arriving // oldest first
}

// sender is a neighbour whose pieces have been heard.
type sender struct {
	heardAt         time.Duration
	block           uint32
	index           int     // of its last piece
	lately, inBlock float64 // pieces heard of that block, and of the one before
	heard, expected float64 // pieces, of which the older count less
}

type arriving struct {
	coded
	decoder        *erasure.Decoder // nil once it is whole
	pieces, others int              // that it takes, and that have come from any but the asked neighbour
}

// fills reports whether this device is waiting for blocks.
func (n *News) fills() bool { return len(n.pages.fill.lacks) > 0 }

// fed reports whether a neighbour is sending a stream.
func (n *News) fed(now time.Duration) bool { return now < n.pages.fill.fedAt+n.patience() }

// wantEvery keeps the questions of a whole crew to a few a second.
func (n *News) wantEvery() time.Duration { return 2 * n.round() }

// stepFill asks for what is lacking, and returns when that is next due.
func (n *News) stepFill(now time.Duration) time.Duration {
	f := &n.pages.fill
	if !n.fills() {
		return wire.Never
	}
	if now > min(f.aliveAt+stalledAfter, f.tookAt+fruitlessAfter) {
		f.lacks, f.arriving, f.restUntil = nil, nil, now+stalledAfter
		return wire.Never
	}
	if n.pages.proof.goesFirst(now) {
		return wire.Never
	}
	if now < f.wantAt {
		return f.wantAt
	}
	if f.wantAt = now + wire.Between(n.Rand, n.wantEvery()/2, n.wantEvery()); !n.fed(now) {
		f.wantAt = now + wire.Between(n.Rand, n.patience(), 2*n.patience())
	}
	if f.asked = n.bestFeeder(now, false); f.asked != 0 {
		w := n.beginPages(opWantBlocks)
		w.Fixed(uint64(f.asked), 4)
		writeShare(w, n.deliveryFrom(f.asked))
		writeShare(w, min(f.short+shortMargin, 1))
		w.Byte(byte(b2i(!n.start.level)))
		for _, s := range f.lacks[:min(len(f.lacks), maxStretches)] {
			s.write(w)
		}
		n.Out.Add(wire.Pages, *w)
	}
	return f.wantAt
}

// deliveryFrom returns the share of a neighbour's pieces that gets here.
func (n *News) deliveryFrom(id item.DeviceID) float64 {
	s := cmp.Or(n.pages.fill.senders[id], &sender{})
	guessed := max(measuredPieces/4-s.expected, 0)
	return (s.heard + guessed*n.Links.Quality(id)) / (s.expected + guessed)
}

// bestFeeder returns the neighbour to ask, or 0. It weighs how well each is heard, and how much more it has.
// The latter matters less beside a stream, since even a neighbour that is only a little ahead can pass that on.
func (n *News) bestFeeder(now time.Duration, forVerdict bool) (best item.DeviceID) {
	most, bestRank, weight := n.order.mass, 0.0, 0.5
	if n.fed(now) {
		weight = 0.1
	}
	for _, g := range n.gaps.list {
		most = max(most, g.theirs.mass)
	}
	for _, g := range n.gaps.list {
		l := n.Links.Link(g.peer)
		if g.theirs.mass <= n.order.mass || l == nil || l.OneWay() || now > l.HeardAt()+silentAfter {
			continue
		}
		lead := float64(g.theirs.mass-n.order.mass) / float64(most-n.order.mass)
		rank := n.deliveryFrom(g.peer) + weight*lead + n.Rand.Float64()/20
		if s := n.pages.fill.senders[g.peer]; s != nil && now < s.heardAt+n.wantEvery() {
			rank += 0.1 + 0.15*min(s.inBlock/32, 1) // what it sends to others costs nothing
		}
		if forVerdict && (g.theirs.copied || lead > 0.5) {
			rank++ // no other can give a verdict
		}
		if rank > bestRank {
			best, bestRank = g.peer, rank
		}
	}
	return best
}

// senderOf notes that a neighbour has been heard at work.
func (f *fill) senderOf(now time.Duration, id item.DeviceID) *sender {
	if f.senders == nil || f.senders[id] == nil && len(f.senders) >= maxAskers {
		f.senders = map[item.DeviceID]*sender{}
	}
	s := cmp.Or(f.senders[id], &sender{})
	f.senders[id], s.heardAt = s, now
	return s
}

func (n *News) hearPiece(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	id, size, index := uint32(r.Fixed(4)), int(r.Uint(2*maxBlockBytes+1)), int(r.Uint(erasure.MaxPieces-1))
	writtenAt, piece, starting := heardAt-r.Age(time.Millisecond), r.Rest(), size&1 != 0
	f := &n.pages.fill
	if size >>= 1; !r.OK() || size == 0 || slices.Contains(n.pages.stream.written[:], id) {
		return
	}
	n.noteBacklog(now, starting)
	if f.fedAt, f.aliveAt = now, now; !n.fills() {
		return
	}
	s := f.senderOf(now, from)
	if sent := float64(index - s.index); s.block == id && sent > 0 {
		kept := max(1-sent/measuredPieces, 0)
		s.heard, s.expected = s.heard*kept+1, s.expected*kept+sent
	}
	if s.block != id {
		s.inBlock, s.lately = s.lately, 0
	}
	s.block, s.index, s.lately = id, index, s.lately+1

	a := f.arrivingOf(id, size)
	if a.others += b2i(from != f.asked); a.decoder == nil {
		return
	}
	a.decoder.Add(index, piece)
	a.writtenAt = min(a.writtenAt, writtenAt) // the piece that has waited least in a radio is right
	whole := a.coded
	if whole.bytes = a.decoder.Blob(); whole.bytes == nil {
		return
	}
	if a.decoder = nil; crc32.ChecksumIEEE(whole.bytes) != id {
		return
	}
	content := wire.NewReader(whole.bytes)
	if b := readBlock(&content, whole.writtenAt); content.OK() {
		n.takeBlock(now, from, b, whole.writtenAt, n.readSourcesOf(now, from, &content))
		n.passBlockOn(whole, b.stretch)
	} else if f.lacks, f.restUntil = nil, now+stalledAfter; content.TooNew() {
		r.FailTooNew()
	}
}

// arrivingOf finds or adds a block.
func (f *fill) arrivingOf(id uint32, size int) *arriving {
	if at := slices.IndexFunc(f.arriving, func(a *arriving) bool { return a.id == id }); at >= 0 {
		return f.arriving[at]
	}
	if len(f.arriving) == 2*keptBlocks {
		f.arriving = slices.Delete(f.arriving, 0, 1)
	}
	if before := len(f.arriving) - 2; before >= 0 { // the pieces of the last may still be coming
		a := f.arriving[before]
		f.short += (max(1-float64(a.others)/float64(a.pieces), 0) - f.short) / 3
	}
	a := &arriving{coded: coded{id: id, writtenAt: wire.Never}, decoder: erasure.NewDecoder(size, pieceBytes), pieces: erasure.Count(size, pieceBytes)}
	f.arriving = append(f.arriving, a)
	return a
}

func (n *News) takeBlock(now time.Duration, from item.DeviceID, b block, writtenAt time.Duration, of sources) {
	f, h := &n.pages.fill, hearing{from: from, full: true} // with no audience, so nothing is passed on
	f.tookAt = now
	confirms := n.takesWord(from, b.standing, of)
	for each, at := range of {
		if at >= now { // its writer, or one that the writer has just heard
			n.pages.proof.hearOf(each, writtenAt)
		}
	}
	for _, v := range b.notices {
		i, mine := n.find(v.key)
		if v.Version > mine {
			n.hearNewer(now, &h, i, v)
			i, mine = n.find(v.key)
		}
		if mine == 0 {
			continue
		}
		if n.trace(i, v.Version, of); confirms {
			n.pages.proof.confirm(i, v.Version, mine)
		}
	}
	if f.lacks = f.lacks.without(b.stretch); !n.fills() {
		f.arriving = nil
	}
}
