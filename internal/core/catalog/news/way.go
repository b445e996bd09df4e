package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// When a whole shift starts, only some hear a level device. The others have their lookups passed on by those who do.
// So a starting device tells its way to a level one with each greeting and lookup.

// The further fields of Hello, Lookup and Found, and of verdicts.
const (
	tagWay       field.Tag = 1 // empty if the sender has none
	tagBacked    field.Tag = 2 // a bit for each entry of Found that rests on a level device's word
	tagOnlyAsked field.Tag = 3 // the others will be asked later, and need not speak before
	tagDisplaced field.Tag = 4 // the sender's Items.DisplacedSum
	tagHasWaited field.Tag = 5 // the asker has waited as long as any start does for a neighbour that is catching up
	// tagBackers has, for each entry of Found, the level device that has just that version, or 0.
	tagBackers       field.Tag = 6
	tagWantsPedigree field.Tag = 7  // of those whom the question names, as of so long ago
	tagWantsCover    field.Tag = 8  // of the level device that answers
	tagForSource     field.Tag = 9  // only that one's version is wanted
	tagSources       field.Tag = 10 // of verdicts
	// tagServable has a bit for each entry of Found that a level device would serve, but whose way here outweighs no doubt.
	tagServable field.Tag = 11
)

const (
	// A way costs this for each frame that it takes to cross it once.
	frameCost = 10
	maxCost   = 100 * frameCost
	// wayLasts outlasts a lost beacon and a lost greeting at each of a few hops.
	wayLasts = 12 * time.Second
)

// way leads to a level device. Only who hears that one renews it, so it cannot go round for ever.
type way struct {
	cost    int
	heardAt time.Duration
}

var noWay = way{heardAt: wire.LongAgo}

// neighbour is what a starting device knows of another's part in its lookups.
type neighbour struct {
	level bool
	way   way // if it is not

	// See awaited.go.
	source   source
	metAt    time.Duration
	pedigree word
	covered  map[source]time.Duration
}

func (n *News) neighbour(id item.DeviceID) *neighbour {
	s := &n.start
	if known := s.neighbours[id]; known != nil {
		return known
	}
	if len(s.neighbours) >= link.MaxLinks {
		maps.DeleteFunc(s.neighbours, func(id item.DeviceID, _ *neighbour) bool { return n.Links.Link(id) == nil })
	}
	added := &neighbour{way: noWay}
	if !s.level && len(s.neighbours) < link.MaxLinks {
		if s.neighbours == nil {
			s.neighbours = map[item.DeviceID]*neighbour{}
		}
		s.neighbours[id] = added
	}
	return added
}

// noteStarting follows each state. A neighbour that has restarted or been away may have any news.
func (n *News) noteStarting(now time.Duration, from item.DeviceID, starting bool) {
	if n.start.level {
		return
	}
	known, l, its := n.neighbour(from), n.Links.Link(from), n.sourceAt(from)
	if starting && known.level {
		known.way, known.source = noWay, 0
	}
	metAt := now
	if l != nil && (known.source == its || known.covered == nil) {
		metAt = max(now-l.Age, n.start.at)
	}
	if known.level = !starting; known.source != its || metAt > known.metAt+ListenFor {
		known.source, known.metAt, known.pedigree, known.covered = its, metAt, word{}, map[source]time.Duration{}
		if starting && its != 0 && n.start.streamed {
			n.wantPedigree(now, now+gatherFor)
		}
	}
}

func (n *News) hearWay(now time.Duration, from item.DeviceID, fields field.List) {
	value, told := fields.Value(tagWay)
	if !told || n.start.level {
		return
	}
	r := wire.NewReader([]byte(value))
	w := way{int(r.Uint(maxCost)), now - r.Age(tokenStep) - tokenStep} // or it could grow younger as it goes round
	if !r.OK() {
		w = noWay
	}
	n.noteStarting(now, from, w.cost > 0 || w == noWay)
	n.neighbour(from).way = w
}

// wayField tells this device's way, which costs nothing if it is level.
func (n *News) wayField(now time.Duration) field.List {
	best := way{heardAt: now}
	if !n.start.level {
		best = n.firmWay(now)
	}
	var w wire.Writer
	if best != noWay {
		w.Uint(uint64(best.cost))
		w.Age(now-best.heardAt, tokenStep)
	}
	return field.List("").With(tagWay, string(w))
}

// wayThrough returns the way that begins with a neighbour, or noWay.
func (n *News) wayThrough(now time.Duration, l *link.Link) way {
	known := n.start.neighbours[l.ID]
	if known == nil || l.OneWay() || now > l.HeardAt()+silentAfter {
		return noWay
	}
	w := known.way
	if known.level {
		w = way{heardAt: l.HeardAt()}
	}
	// A question must cross, and then its answer.
	quality := max(l.Quality(), usableLink)
	if w.cost += int(frameCost / (quality * quality)); w.cost > maxCost || now > w.heardAt+wayLasts {
		return noWay
	}
	return w
}

// bestWay returns the cheapest once each neighbour's handicap is added, and whom it begins with.
func (n *News) bestWay(now time.Duration, handicap func(item.DeviceID) int) (through item.DeviceID, best way) {
	best, least := noWay, 0
	for _, l := range n.Links.Neighbours() {
		if w := n.wayThrough(now, l); w != noWay {
			if cost := w.cost + handicap(l.ID); best == noWay || cost < least {
				through, best, least = l.ID, w, cost
			}
		}
	}
	return through, best
}

// chooseChecker returns the neighbour that is to answer for a level device, or 0. After a question in vain, chance has a say.
func (n *News) chooseChecker(now time.Duration, again bool) item.DeviceID {
	through, _ := n.bestWay(now, func(id item.DeviceID) (handicap int) {
		if n.InDoubt() && !n.mayConfirm(now, id) {
			return maxCost
		} else if again {
			return n.Rand.IntN(2 * frameCost)
		}
		return frameCost / 2 * b2i(id != n.lookups.checker)
	})
	return through
}

// isFirm is false for a level neighbour that may be out of reach, or must itself catch up. This device may try it, but nobody is to wait for it.
func (n *News) isFirm(l *link.Link) bool {
	g := n.gaps.byPeer[l.ID]
	return !n.start.neighbours[l.ID].level || n.sound(l) && slices.Contains(n.start.answered, l.ID) && (g == nil || g.richer)
}

func (n *News) firmWay(now time.Duration) way {
	best := noWay
	for _, l := range n.Links.Neighbours() {
		if w := n.wayThrough(now, l); w != noWay && n.isFirm(l) && (best == noWay || w.cost < best.cost) {
			best = w
		}
	}
	return best
}

// awaitsLevelDevice reports whether one is known of, and none has been matched. Having all the news of other starts then proves nothing.
// Soon after one has vouched, the target of the greetings says so more exactly. Later a jam may have lost that.
func (n *News) awaitsLevelDevice(now time.Duration) bool {
	s := &n.start
	return !s.matchedLevel && (!s.vouched || now-deafAfter/2 >= s.joinedAt) && n.firmWay(now) != noWay
}
