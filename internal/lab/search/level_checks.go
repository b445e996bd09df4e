package search

import (
	"bytes"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A start collects answers for gathersFor from the first, and gives up on no sender of one for triesFor more.
	// The node's own constants are not used, so that a change to them shows.
	gathersFor = 1400 * time.Millisecond
	triesFor   = 3 * time.Second
	tokenBytes = 4
)

// levelling is one start or end of a pause, as the air shows it.
type levelling struct {
	node       *core.Node
	token      []byte
	catalogs   map[*core.Node][]core.Listed // of the others, at a greeting before their answers
	answers    map[int][]core.Listed        // what the first answer of each device stood for
	heard      map[int]bool                 // answers that have come while it was gathering
	answeredAt time.Duration                // first
}

// levels holds a device that calls itself level against the catalogs of the neighbours that have answered its greeting.
type levels struct {
	*game
	cipher     *wire.Cipher
	starts     []*levelling          // by device, and nil once it is level
	replacedAt map[int]time.Duration // when each device's disk or unsynced news last was
}

func watchLevels(g *game) *levels {
	l := &levels{game: g, cipher: wire.NewCipher(g.Identities[0].RadioKey, 0, 0), starts: make([]*levelling, g.Devices())}
	g.OnSend, g.OnHear, l.replacedAt = l.noteSent, l.noteHeard, map[int]time.Duration{}
	next := g.OnFault
	g.OnFault = func(device int, kind string) {
		if kind == record.Rollback || kind == record.Wipe || kind == record.Become || kind == record.Kill {
			l.replacedAt[device] = g.Now()
		}
		if next != nil {
			next(device, kind)
		}
	}
	return l
}

// message returns the first of a kind in a frame, or nil.
func (l *levels) message(frame []byte, wanted wire.Kind) []byte {
	_, messages, _ := l.cipher.Open(new([wire.MaxFrameBytes]byte), frame)
	for kind, payload := range wire.Messages(messages) {
		if kind == wanted {
			return payload
		}
	}
	return nil
}

func (l *levels) isAnswer(frame []byte, to *levelling) bool {
	return to != nil && bytes.Contains(l.message(frame, wire.Level), to.token)
}

func (l *levels) catalog(device int) []core.Listed {
	return l.Node(device).List(l.Clock(device), core.Query{WithDeleted: true}).Items
}

func (l *levels) noteSent(from int, frame core.Frame) {
	if hello := l.message(frame.Bytes, wire.Hello); hello != nil {
		l.noteGreeting(from, hello[:tokenBytes])
	}
	for _, s := range l.starts {
		if l.isAnswer(frame.Bytes, s) && !s.heard[from] {
			s.answers[from] = s.catalogs[l.Node(from)]
		}
	}
}

func (l *levels) noteGreeting(device int, token []byte) {
	s := l.starts[device]
	if s == nil || !bytes.Equal(s.token, token) {
		s = &levelling{node: l.Node(device), token: token, catalogs: map[*core.Node][]core.Listed{}, answers: map[int][]core.Listed{}, heard: map[int]bool{}}
		l.starts[device] = s
	}
	for other := range l.running {
		if _, answered := s.answers[other]; !answered && other != device && l.Awake(other) {
			s.catalogs[l.Node(other)] = l.catalog(other)
		}
	}
}

func (l *levels) noteHeard(to int, frame medium.Delivery) {
	s := l.starts[to]
	if !l.isAnswer(frame.Bytes, s) {
		return
	}
	if len(s.heard) == 0 {
		s.answeredAt = l.Now()
	}
	if l.Now() < s.answeredAt+gathersFor {
		s.heard[frame.From] = true
	}
}

// check looks at each device in the step in which it has become level.
func (l *levels) check() {
	for device, s := range l.starts {
		switch {
		case s == nil:
		case s.node != l.Node(device):
			l.starts[device] = nil
		case s.node.Level():
			if l.starts[device] = nil; l.Now() < s.answeredAt+gathersFor+triesFor && l.Awake(device) {
				l.checkMatched(device, s)
			}
		}
	}
}

func (l *levels) checkMatched(device int, s *levelling) {
	known := map[item.Key]item.Version{}
	for _, own := range l.catalog(device) {
		known[item.KeyOf(own.Owner, own.Name)] = own.Version
	}
	for other := range l.Devices() {
		for _, theirs := range s.answers[other] {
			if key := item.KeyOf(theirs.Owner, theirs.Name); s.heard[other] && known[key] < theirs.Version && !l.hasLost(other, theirs, s.answeredAt) && !l.office.covers(key, theirs.Version) {
				n, _ := l.ItemOf(key)
				l.flag(check.Backwards, "level-too-soon", device, n, "is level %v after its first answer, without version %d of device %d, which answered", l.Now()-s.answeredAt, theirs.Version, other)
				return
			}
		}
	}
}

// hasLost reports whether a device has lost its power or been given another disk since a time, and runs again without a version. It then truly says that it has no such news.
func (l *levels) hasLost(device int, had core.Listed, since time.Duration) bool {
	at, replaced := l.replacedAt[device]
	return replaced && at >= since && l.Node(device) != nil && !slices.ContainsFunc(l.catalog(device), func(has core.Listed) bool {
		return has.Owner == had.Owner && has.Name == had.Name && has.Version >= had.Version
	})
}
