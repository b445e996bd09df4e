package core

import "example.com/cairn/internal/model/wire"

// hearTwin takes a frame that has this device's name and another session.
// A live twin is no neighbour, but it may be the only way for news.
func (n *Node) hearTwin(h wire.Header, messages []byte) {
	live := n.presence.HearOwnName(n.now, h, messages, &n.radio.out)
	for m := range wire.AllMessages(messages) {
		kind, payload, r := m.Kind, m.Payload, wire.NewReader(m.Payload)
		switch {
		case m.TooNew():
		case kind == wire.Level && (live || n.news.AnswersStart(payload)):
			n.news.HearLevel(n.now, n.self, &r, m.Fields)
		case !live:
		case kind == wire.Notices:
			n.news.HearNotices(n.now, n.now, n.self, &r)
		default:
			n.news.Hear(n.now, n.self, m, &r)
		}
		if live && (m.TooNew() || r.TooNew()) {
			n.hearTooNew(h)
		}
	}
}
