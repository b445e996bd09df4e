package core

import (
	"time"

	"example.com/cairn/internal/news"
	"example.com/cairn/internal/presence"
	"example.com/cairn/internal/wire"
)

const (
	// newsFrames is how much of the radio's queue a backlog of news may fill.
	newsFrames = 5
	// stuckAfter is when frames that the radio never reported are taken to have gone.
	stuckAfter = 5 * time.Second
)

// radio is the node's side of the channel.
type radio struct {
	cipher  *wire.Cipher
	out     wire.Outbox
	plain   [wire.MaxFrameBytes]byte
	reader  wire.Reader
	queued  int // frames in the radio
	left    int // since the last step
	untimed int // of those, since the last call with a clock
	movedAt time.Duration
	heardAt time.Duration
	pace    pace
	backoff backoff
	awaited bool // a neighbour holds room for a version, and waits for its offer
	airtime map[string]time.Duration

	mismatch      wire.Mismatch // the latest
	mismatchUntil time.Duration // when it is no longer reported
}

func (n *Node) startRadio() {
	n.radio.cipher = wire.NewCipher(n.config.Identity.RadioKey, n.self, n.rand.Uint64())
	n.radio.out.Emit, n.radio.heardAt = n.emit, wire.LongAgo
	n.radio.backoff.plain = n.config.Plain
	n.radio.airtime = map[string]time.Duration{}
}

func (n *Node) airtime(frameBytes int) time.Duration {
	return wire.Airtime(frameBytes, n.config.BitsPerSecond)
}

func (n *Node) emit(messages []byte, main wire.Kind) {
	r := &n.radio
	if r.queued == 0 || n.now > r.movedAt+stuckAfter {
		r.queued, r.movedAt = 0, n.now
	}
	if r.queued >= wire.QueueFrames {
		n.count("frames_dropped", 1)
		return
	}
	if main == wire.Piece || main == wire.Sum || main == wire.Notices && n.news.AnswersInBulk() {
		r.backoff.queueBulk(r.queued)
	} else {
		r.backoff.queueTalk(n.now, r.queued, n.airtime(len(messages)), len(n.links.Neighbours()))
	}
	r.queued++
	frame := Frame{r.cipher.Seal(n.now, messages), main.Purpose()}
	n.presence.Witness(n.now, r.cipher.Sealed())
	r.airtime[frame.Purpose] += n.airtime(len(frame.Bytes))
	n.count("frames_sent", 1)
	n.output.Frames = append(n.output.Frames, frame)
}

// Left says that so many frames have left the radio's queue, or were refused by it. The next call tells when.
func (n *Node) Left(frames int) { n.radio.untimed += frames }

func (n *Node) timeDepartures() {
	if r, frames := &n.radio, n.radio.untimed; frames > 0 {
		r.untimed = 0
		r.backoff.left(n.now, n.now-r.movedAt, frames, n.airtime(wire.MaxFrameBytes))
		r.queued, r.left, r.movedAt = max(r.queued-frames, 0), r.left+frames, n.now
	}
}

// Hear takes a frame from the air. It neither keeps nor changes it.
func (n *Node) Hear(clock Clock, frame []byte) {
	now := n.at(clock)
	h, messages, ok := n.radio.cipher.Open(&n.radio.plain, frame)
	switch {
	case !ok:
		n.hearUnreadable(frame)
		return
	case h.From == n.self:
		if h.Session() != n.radio.cipher.Session() {
			n.hearTwin(h, messages)
		}
		return
	}
	verdict := n.presence.Judge(now, h)
	if verdict == presence.Stale {
		n.count("frames_stale", 1)
		n.presence.HearStale(now, h, messages)
		return
	}
	n.radio.heardAt = now
	n.links.Heard(now, h.From, h.Counter)
	live, level, r := verdict == presence.Live, false, &n.radio.reader
	for kind, payload := range wire.Messages(messages) {
		*r = wire.NewReader(payload)
		switch kind {
		case wire.Piece:
			n.transfers.Hear(now, h.From, r)
		case wire.Sum:
			n.transfers.HearSum(now, h.From, r)
		case wire.Inventory:
			n.inventory.HearPages(h.From, r)
		case wire.Holds:
			n.inventory.HearChanges(h.From, r)
		case wire.Rival:
			n.transfers.HearRival(now, r)
		case wire.Jam:
			n.radio.backoff.hear(r)
		case wire.Hush:
			n.transfers.HearHush(now, r)
		case wire.Seek, wire.Have, wire.Pull:
			n.fetcher.Hear(now, h.From, kind, r)
		case wire.Beacon:
			n.links.ReadBeacon(now, h.From, r)
			n.group.ReadBeacon(h.From, r)
		case wire.Proof:
			for _, held := range n.presence.HearProof(now, h, live, r, &n.radio.out) {
				*r = wire.NewReader(held.Payload)
				n.news.HearNotices(now, held.At, h.From, r)
			}
		case wire.Reads:
			n.hearReads(h.From, r)
		case wire.Level:
			level = n.news.HearLevel(now, h.From, r)
		case wire.Hello, wire.Ask, wire.Sketch, wire.Want, wire.Filter, wire.Answered:
			n.news.Hear(now, h.From, kind, r)
		}
		if !live && (verdict != presence.Late || kind != wire.Notices) {
			continue // the rest carry ages
		}
		switch kind {
		case wire.Notices:
			if news.IsBacklog(len(payload)) {
				n.transfers.YieldToNews(now, h.From)
			}
			if n.presence.Proven(h.From) || !n.news.Brings(payload) {
				// Ages would shrink by the wait in each radio's queue, which adds up over the hops of a busy flood.
				n.news.HearNotices(now, now-n.presence.Lag(now, h), h.From, r)
			} else {
				n.presence.Hold(now, h, payload)
			}
		case wire.Presence:
			n.presence.ReadBeacon(now, h.From, r, level, n.links.Good().Without(n.links.Covered(h.From)).Empty())
		case wire.Plans:
			n.plans.book.Hear(now, h.From, r)
		case wire.Custody:
			n.radio.awaited = n.keeper.Hear(now, h.From, payload) || n.radio.awaited
		}
	}
}

// stepChallenges takes turns with the neighbours, except while reads wait for the first levelling.
func (n *Node) stepChallenges() time.Duration {
	rivals := 0
	if n.news.Level() {
		rivals = len(n.links.Neighbours())
	}
	return n.presence.Challenge(n.now, rivals, &n.radio.out)
}
