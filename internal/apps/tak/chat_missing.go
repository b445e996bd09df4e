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
// The same goes for a marker of which only the news has come. It is told whose, or that would look as if nothing had been said.

// lookForGapsEvery is also how long a gap must last. On busy air most close sooner, and each notice calls for a person's look.
const lookForGapsEvery = 10 * time.Second

// gap is an item that a client lacks.
type gap struct {
	itemID
	has uint64 // the version that it has, or 0
}

// gaps is what a session remembers from one look to the next.
type gaps struct {
	isOfMarkers bool // and not of chat

	last    map[gap]bool
	lasting map[gap]bool    // those that were there at the look before too, and so have been told of
	told    map[string]bool // the devices whose chat has been missing ever since the client was told
}

// findGaps also finds the messages that are items of their own.
func (r *chatReader) findGaps() map[gap]bool {
	found := r.awaitedGaps(cot.Message)
	for id, log := range r.logs {
		if has := r.done[id].version; has < log.latest || log.queued != 0 && r.isHeldBack(id) {
			found[gap{id, has}] = true
		}
	}
	return found
}

// awaitedGaps finds the words of a kind that have not come, unless the client has an earlier event that says so.
func (c *session) awaitedGaps(kind cot.Kind) map[gap]bool {
	found := map[gap]bool{}
	for _, subject := range c.server.shared.subjectsThat(await) {
		v := c.server.shared.view(subject, c.knownAs())
		for _, r := range v.standing {
			if r.isAwaited() && r.word.Kind == kind && (kind == cot.Message || v.shown == nil || v.shown.word.Kind == cot.Ending || v.shown.hasLapsed()) {
				found[gap{itemID: idOf(r.word)}] = true
			}
		}
	}
	return found
}

func (c *session) tellOf(g *gaps, found map[gap]bool) error {
	if notice, needed := g.look(found); needed {
		return c.tell(notice)
	}
	return nil
}

// look returns a notice of the gaps that have lasted since the last look, unless the client knows that of their devices.
// Its uid comes from those gaps, so a client that connects again does not take it for a second.
func (g *gaps) look(found map[gap]bool) (_ event, needed bool) {
	told, untold := map[string]bool{}, map[string]bool{}
	var ids []string
	g.lasting = map[gap]bool{}
	for open := range found {
		g.lasting[open] = g.last[open]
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
	if g.isOfMarkers {
		text = fmt.Sprintf("Markers from %s are missing here. You will get them once they are in reach. Until then, ask others what was marked.", whose)
	}
	return notice(hashOf([]byte(strings.Join(ids, "")))[:32], text), true
}
