package core

import (
	"fmt"
	"time"

	"example.com/cairn/internal/model/item"
)

// mismatchFor is how long a device of another radio format is reported after its last frame.
const mismatchFor = time.Minute

// hearUnreadable tells a device of this incident that has another key, or runs another build, from a stranger.
func (n *Node) hearUnreadable(frame []byte) {
	r := &n.radio
	if from, message, ok := r.cipher.OpenLobby(&r.plain, frame); ok {
		n.revocations.Hear(n.now, from, message)
		return
	}
	n.revocations.HearStranger(n.now) // a device of another format can tell that from an offer, whatever its key
	m, ok := r.cipher.Mismatch(&r.plain, frame)
	if !ok {
		n.count("frames_foreign", 1)
		r.strangers.hear(n.now, frame)
		return
	}
	n.count("frames_other_format", 1)
	r.mismatch, r.mismatchUntil = m, n.now+mismatchFor
}

// mismatchRisks says which device needs an upgrade, if one of another format has been heard lately.
func (n *Node) mismatchRisks() []string {
	m := n.radio.mismatch
	if n.now >= n.radio.mismatchUntil {
		return nil
	}
	older := "that device"
	if m.Theirs > m.Ours {
		older = "this device"
	}
	// Of a frame of another format only the sender's ID can be read.
	name, hint := n.bestName(m.From, n.noteOfDevice(heardNote(m.From)).name), ""
	if item.IDOf(name) != m.From {
		name, hint = "A device that this one has never met", fmt.Sprintf(" Its name is in the incident's folder, in the file devices/%08x.", uint32(m.From))
	}
	return []string{fmt.Sprintf("%s is in range but speaks radio format %d, and this device speaks format %d, so they share nothing.%s Upgrade Cairn on %s.",
		name, m.Theirs, m.Ours, hint, older)}
}
