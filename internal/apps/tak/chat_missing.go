package tak

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// No device sends a log that it knows to be superseded, so a client can lack even messages that its neighbours show.
// It is told whose, or that would look as if nothing had been said.

// lookForGapsEvery is also how long a gap must last. On busy air most close sooner, and each notice calls for a person's look.
const lookForGapsEvery = 10 * time.Second

// gap is an item with chat that a client lacks.
type gap struct {
	itemID
	has uint64 // the version that it has, or 0
}

// gaps is what a session remembers from one look to the next.
type gaps struct {
	last map[gap]bool
	told map[string]bool // the devices whose chat has been missing ever since the client was told
}

// findGaps also finds the messages that are items of their own.
func (c *session) findGaps(logs map[itemID]chatLog, done map[itemID]passed) map[gap]bool {
	found := map[gap]bool{}
	for id, log := range logs {
		if has := done[id].version; has < log.latest {
			found[gap{id, has}] = true
		}
	}
	for _, subject := range c.server.shared.awaited(cot.Message) {
		for _, r := range c.server.shared.view(subject, c.knownAs()).standing {
			if r.isAwaited() && r.word.Kind == cot.Message {
				found[gap{itemID: idOf(r.word)}] = true
			}
		}
	}
	return found
}

// look returns a notice of the gaps that have lasted since the last look, unless the client knows that of their devices.
// Its uid comes from those gaps, so a client that connects again does not take it for a second.
func (g *gaps) look(found map[gap]bool) (_ event, needed bool) {
	told, untold := map[string]bool{}, map[string]bool{}
	var ids []string
	for open := range found {
		if g.told[open.owner] {
			told[open.owner] = true
		} else if g.last[open] {
			told[open.owner], untold[fmt.Sprintf("%q", open.owner)] = true, true
			ids = append(ids, fmt.Sprintf("%q%q%d", open.owner, open.name, open.has))
		}
	}
	if g.last, g.told = found, told; len(ids) == 0 {
		return event{}, false
	}
	slices.Sort(ids)
	whose := "the device "
	if len(untold) > 1 {
		whose = "the devices "
	}
	whose += strings.Join(slices.Sorted(maps.Keys(untold)), ", ")
	text := fmt.Sprintf("Chat from %s is missing here. You will get it once it is in reach. Until then, ask others what was said.", whose)
	return notice(hashOf([]byte(strings.Join(ids, "")))[:32], text), true
}
