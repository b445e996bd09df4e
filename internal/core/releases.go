package core

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// releasesFor is how long a device's release is reported after the last word of it. That outlasts the pauses of word over links.
	releasesFor = 10 * time.Minute
	namedBehind = 10
)

// hearTooNew follows up a live frame with something that must be understood, and that this release does not know.
func (n *Node) hearTooNew(h wire.Header) {
	proven := h.From == n.self || n.presence.Proven(h.From) // a live twin has answered a challenge
	if n.news.HearTooNew(n.now, proven); !proven {
		n.presence.Hold(n.now, h, nil)
	}
	n.radio.tooNewFrom, n.radio.tooNewUntil = h.From, n.now+mismatchFor
}

// releaseRisks names the devices that need an upgrade.
func (n *Node) releaseRisks() (risks []string) {
	if n.now < n.radio.tooNewUntil {
		risks = append(risks, fmt.Sprintf("%s sends something that only a later release can use, so this device cannot tell whether its copies are current. "+
			"Upgrade Cairn on this device.", n.nameOf(n.radio.tooNewFrom)))
	}
	releases, latest := map[item.DeviceID]int{}, wire.Release
	for id, release := range n.presence.Releases(n.now - releasesFor) {
		releases[id], latest = release, max(latest, release)
	}
	var behind []string
	for id, release := range releases {
		if release < latest {
			behind = append(behind, fmt.Sprintf("%s (release %d)", n.nameOf(id), release))
		}
	}
	if slices.Sort(behind); wire.Release < latest {
		behind = slices.Insert(behind, 0, fmt.Sprintf("this device (release %d)", wire.Release))
	}
	if more := len(behind) - namedBehind; more > 0 {
		behind = append(behind[:namedBehind], fmt.Sprintf("and %d more", more))
	}
	if len(behind) > 0 {
		risks = append(risks, fmt.Sprintf("Release %d of Cairn is in use, and these are behind: %s. Upgrade them when you can.", latest, strings.Join(behind, ", ")))
	}
	return risks
}
