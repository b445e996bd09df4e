package core

import "example.com/cairn/internal/wire"

// hearTwin takes a frame that has this device's name and another session.
// A live twin is no neighbour, but it may be the only way for news.
func (n *Node) hearTwin(h wire.Header, messages []byte) {
	if !n.presence.HearOwnName(n.now, h, messages, &n.radio.out) {
		return
	}
	for kind, payload := range wire.Messages(messages) {
		switch r := wire.NewReader(payload); kind {
		case wire.Level:
			n.news.HearLevel(n.now, n.self, &r)
		case wire.Notices:
			n.news.HearNotices(n.now, n.now, n.self, &r)
		default:
			n.news.Hear(n.now, n.self, kind, &r)
		}
	}
}
