package uplink

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// MaxPacketBytes is the most that a driver need take as one packet.
const MaxPacketBytes = 64 << 10

// kind says what a message is. A packet has the pipe's header, and then any number of messages, as in a frame.
type kind byte

const (
	kindHello      kind = iota + 1 // hello.go
	kindRevocation                 // a later list than the hello's
	kindStanding                   // news.go
	kindNotices
	kindName // the keys of items whose whole notices are needed
	kindSums // compare.go
	kindList
	kindLacked
	kindTurnEnd
	kindWords   // of other devices
	kindCustody // custody.go
	kindWant    // ask.go
	kindCancel
	kindPiece    // serve.go
	kindOverlaps // twins.go
	kindAgain    // filling.go
	kindListPart // long_list.go
	kindListHad
	kindSpans // earlier releases send it, and it is skipped
	kindCamp  // camp.go
	kinds     // this and any higher are a later release's
)

// The kinds of share.go have the radio's numbers.
const kindAbroad, kindFeeds = kind(wire.Abroad), kind(wire.Feeds)

func (k kind) known() bool {
	return k < kinds && k != kindSpans || k == kindAbroad || k == kindFeeds || k == kindAtHand || k >= kindOffer && k <= kindCensus || k.isOfRetirement()
}

const (
	maxErrands = 4096
	wordsEvery = 2 * time.Second
)

// draft is a packet that is being filled.
type draft struct {
	wire.Writer
	limit int
	cargo
}

func (d *draft) add(k kind, payload []byte) {
	d.Message(wire.Message{Kind: wire.Kind(k), Payload: payload})
}

// room is negative once a message has passed the limit, which one may.
func (d *draft) room() int { return d.limit - len(d.Writer) }

func (l *link) post(k kind, payload []byte) {
	l.errands = append(l.errands, errand{k, payload})
}

// send fills as many packets as the link takes now, and returns when to look again.
func (u *Uplinks) send(l *link) time.Duration {
	for u.now >= l.sendAt() {
		d := draft{Writer: u.draft[:0], limit: l.packetBytes()}
		if u.fill(l, &d); len(d.Writer) == 0 && u.now < l.ackAt {
			return min(l.ackAt, l.standing.dueAt(l), l.roomAt(u.now))
		}
		packet := l.seal(u.now, d.Writer, d.cargo)
		u.draft = d.Writer
		u.Count("link_sent_bytes", costOf(len(packet)))
		u.packets = append(u.packets, Packet{To: l.ID, Bytes: packet})
	}
	return l.sendAt()
}

// fill takes the messages in their order of rank. Only the short ones go while the path is full.
func (u *Uplinks) fill(l *link, d *draft) {
	for ; len(l.errands) > 0 && d.room() > 0; l.errands = l.errands[1:] {
		d.add(l.errands[0].kind, l.errands[0].payload)
	}
	listing := l.tellList(d)
	if !listing {
		u.tellLetters(l, d, false)
	}
	if u.now >= l.standing.dueAt(l) {
		u.tellFeeds(l, d)
		u.tellRetirement(l, d)
		if u.tellStanding(l, d); l.far != nil {
			u.tellOverlaps(d)
		}
	}
	if l.far == nil || len(l.errands) > 0 || listing {
		return
	}
	u.servePushed(l, d)
	if u.tellWants(l, d, Written); l.holdsBack(u.now) { // a few bytes, for a body that comes the other way
		return
	}
	before := len(d.Writer)
	u.tellNews(l, d, urgentNews)
	before += u.serveNotes(l, d)
	u.tellDue(l, d)
	u.tellAbroad(l, d)
	u.tellWants(l, d, Awaited)
	u.serve(l, d, Awaited)
	u.tellNews(l, d, ages)
	u.tellWords(l, d)
	u.tellAtHand(l, d)
	u.tellWants(l, d, Filling)
	u.serve(l, d, Filling)
	u.settleLead(l, d, len(d.Writer)-before)
}

// HastenWords has each link tell at once of a change in the device's own state, since it may be off before their turn.
func (u *Uplinks) HastenWords() {
	for _, l := range u.open {
		l.wordsAt = wire.LongAgo
	}
}

func (u *Uplinks) tellWords(l *link, d *draft) {
	if u.now < l.wordsAt || d.room() <= 0 {
		return
	}
	var w wire.Writer
	if done := u.Presence.AppendAfar(u.now, &w, l.told, &l.round, d.room()); done {
		l.wordsAt = u.now + wordsEvery
	}
	if own := u.Presence.OwnAfar(u.now, l.told); len(w) > 0 || own != "" {
		d.Message(wire.Message{Kind: wire.Kind(kindWords), Payload: w, Fields: own})
	}
}

// Hear takes a packet that has waited at least so long on this machine. It neither keeps nor changes it.
func (u *Uplinks) Hear(now time.Duration, from ID, packet []byte, waited time.Duration) {
	l := u.find(from)
	if u.now = now; l == nil || !u.admits(l) {
		return
	}
	u.Count("link_received_bytes", costOf(len(packet)))
	r := wire.NewReader(packet)
	sentAt := l.open(now, waited, &r)
	for r.More() && u.find(from) == l {
		m := r.Message(MaxPacketBytes)
		k, payload := kind(m.Kind), wire.NewReader(m.Payload)
		if u.begin(l); r.OK() && !m.TooNew() && k.known() {
			u.take(l, sentAt, k, &payload, m.Fields)
		}
		if m.TooNew() || payload.TooNew() {
			r.FailTooNew()
		} else if !payload.OK() {
			r.Fail()
		}
	}
	switch {
	case u.find(from) != l:
	case r.TooNew(): // the packet goes unacknowledged, so the far end still owes its news
		u.refuse(l, "the far end has sent something that only a later release can use; upgrade Cairn on this device")
	case !r.OK():
		u.refuse(l, "the far end has sent something that makes no sense")
	case len(l.errands) > maxErrands:
		u.refuse(l, "the far end asks for more than the link can answer")
	case u.begin(l):
		u.noteRun(l.id, l.greeting.session, sentAt)
		u.Presence.HeardAfar(sentAt, l.Peer.Device, l.greeting.session, l.greeting.disk)
		u.Presence.HearFields(l.id, l.greeting.session, l.greeting.fields)
	}
	u.judgeRuns()
}

func (u *Uplinks) take(l *link, sentAt time.Duration, k kind, r *wire.Reader, fields field.List) {
	switch {
	case k == kindHello && l.backlog == nil:
		u.hearHello(l, r)
		return
	case l.backlog == nil:
		r.Fail()
		return
	case k == kindRevocation:
		u.hearRevocation(l, r)
		return
	case k == kindListHad:
		l.greeting.list.hearHad(r)
		return
	case k == kindListPart:
		u.hearListPart(l, r)
		return
	case k == kindFeeds:
		u.Sites.HearWords(u.now, l.peer(), r)
		return
	case k.isOfRetirement():
		u.hearRetirement(l, k, r)
		return
	case l.far == nil && k == kindStanding:
		return // it serves only to time the round trip
	case l.far == nil: // the far end has timed a quick one, and this end only slow ones
		u.end(l, End{Reason: tooSlow})
		return
	}
	switch k {
	case kindStanding:
		u.hearStanding(l, sentAt, r, fields)
	case kindNotices:
		u.hearNotices(l, sentAt, r)
	case kindName:
		u.hearNames(l, r)
	case kindSums, kindList, kindLacked, kindTurnEnd, kindAgain, kindLeft, kindCensus:
		u.hearComparison(l, k, r)
	case kindOffer:
		u.hearOffer(l, r)
	case kindReply:
		u.hearReply(l, r)
	case kindWords:
		u.Presence.ReadAfar(sentAt, l.id, l.greeting.session, r, l.told, func(id item.DeviceID, session uint32, at time.Duration) {
			u.noteLeader(l, id)
			u.noteRun(id, session, at)
		})
		u.Presence.HearOwnAfar(sentAt, l.id, fields)
	case kindOverlaps:
		u.hearOverlaps(sentAt, r)
	case kindCustody:
		u.hearLetter(l, sentAt, r)
	case kindAbroad:
		u.Sites.Hear(u.now, l.peer(), r)
	case kindCamp:
		u.hearCamp(l, r)
	case kindWant:
		u.answerWant(l, *r)
		u.hearWant(l, sentAt, r)
	case kindAtHand:
		u.hearAtHand(l, r)
	case kindCancel:
		u.removeRequest(l, readRef(r))
	case kindPiece:
		u.hearPiece(l, r)
	default:
		r.Fail()
	}
}
