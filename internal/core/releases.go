package core

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
)

// releasesFor is how long a device's release is reported after the last word of it. That outlasts the pauses of word over links.
const releasesFor = 10 * time.Minute

// hearTooNew follows up a live frame with something that must be understood, and that this release does not know.
func (n *Node) hearTooNew(h wire.Header) {
	proven := h.From == n.self || n.presence.Proven(h.From) // a live twin has answered a challenge
	if n.news.HearTooNew(n.now, proven); !proven {
		n.presence.Hold(n.now, h, nil)
	}
	n.radio.tooNewFrom, n.radio.tooNewUntil = h.From, n.now+mismatchFor
}

func (n *Node) tooNewRisks() []string {
	if n.now >= n.radio.tooNewUntil {
		return nil
	}
	return []string{fmt.Sprintf("%s sends something that only a later release can use, so this device cannot tell whether its copies are current. "+
		"Upgrade Cairn on this device.", n.nameOf(n.radio.tooNewFrom))}
}

// Releases says which releases of Cairn are in use.
type Releases struct {
	Own, Latest int
	Behind      []string // the devices that are known to run an earlier one than the latest, which may include this one
}

func (n *Node) releases() Releases {
	known := maps.Collect(n.presence.Releases(n.now - releasesFor))
	known[n.self] = wire.Release
	r := Releases{Own: wire.Release, Latest: slices.Max(slices.Collect(maps.Values(known)))}
	for id, release := range known {
		if release < r.Latest {
			r.Behind = append(r.Behind, n.bestName(id, n.noteOfDevice(heardNote(id)).name))
		}
	}
	slices.Sort(r.Behind)
	return r
}
