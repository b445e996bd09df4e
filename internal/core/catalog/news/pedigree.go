package news

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// A catalog that is being filled can be compared with no other. So a starting device keeps account of where its versions are from:
// its disk, and the level devices whose blocks, verdicts and answers have named them. awaited.go says what its neighbours make of that.

// maxSources fit one message, and maxPedigree half of one.
const maxSources, maxPedigree = 96, 48

// source names a catalog: that of one run of a device, which only grows, or by its fingerprint the one that a start has found on its disk.
type source uint64

// unknownSource is included by none. Not even an empty disk is taken for it.
const unknownSource source = 1

func sourceOf(id item.DeviceID, run uint32) source { return source(id)<<32 | source(run) }

func (s source) device() item.DeviceID { return item.DeviceID(s >> 32) }

// sourceAt returns a neighbour's, or 0 if that cannot be told.
func (n *News) sourceAt(id item.DeviceID) source {
	if l := n.Links.Link(id); l != nil {
		if run, twinned := l.Run(); !twinned {
			return sourceOf(id, run)
		}
	}
	return 0
}

// sourceOfState is sourceAt for a state that was heard at a time, and may have been another run's.
func (n *News) sourceOfState(id item.DeviceID, heardAt time.Duration) source {
	its := n.sourceAt(id)
	if g := n.gaps.byPeer[id]; g != nil && (sourceOf(id, g.run) != its || heardAt < g.runAt) {
		return 0
	}
	return its
}

// sources are catalogs, each as it was at a time.
type sources map[source]time.Duration

func (s sources) write(now time.Duration, w *wire.Writer) {
	latestFirst := slices.SortedFunc(maps.Keys(s), func(a, b source) int { return cmp.Or(cmp.Compare(s[b], s[a]), cmp.Compare(a, b)) })
	for _, each := range latestFirst[:min(len(s), maxSources)] {
		w.Fixed(uint64(each), 8)
		w.Age(now-s[each], tokenStep)
	}
}

// readSources takes those that fill a reader. The caller rounds sentAt in the safe direction.
func readSources(sentAt time.Duration, r *wire.Reader) sources {
	s := sources{}
	for r.More() {
		s[source(r.Fixed(8))] = sentAt - r.Age(tokenStep)
	}
	return s
}

// pedigree says that a catalog has nothing but what its disk had, what its sources had, and some unsourced versions.
type pedigree struct {
	at        time.Duration
	disk      source
	proved    bool // the sources have all that the disk had
	sources   sources
	unsourced map[store.Index]time.Duration // since when
	lostAt    time.Duration                 // there was no room for more of either from then on

	wantedAt              time.Duration // a neighbour wants to know of all that came before
	askAt, tellAt, toldAt time.Duration
	toldUpTo              time.Duration
}

func newPedigree(now time.Duration, of *state) pedigree {
	return pedigree{
		at: now, disk: source(of.fingerprint()), proved: of.isEmpty(), sources: sources{}, unsourced: map[store.Index]time.Duration{},
		lostAt: wire.Never, wantedAt: wire.LongAgo, tellAt: wire.Never, toldAt: wire.LongAgo, toldUpTo: now,
	}
}

// doubt notes that an item has, since a time, had a version that no source is known to have.
func (p *pedigree) doubt(i store.Index, since time.Duration) {
	if earlier, has := p.unsourced[i]; has {
		p.unsourced[i] = min(earlier, since)
	} else if p.unsourced != nil && len(p.unsourced) < maxSinceStart {
		p.unsourced[i] = since
	} else {
		p.lostAt = min(p.lostAt, since)
	}
}

// restOn adds sources.
func (p *pedigree) restOn(more sources) {
	if p.sources == nil {
		return
	}
	for each, at := range more {
		p.sources[each] = max(at, cmp.Or(p.sources[each], at))
	}
	if len(p.sources) >= maxPedigree {
		p.sources, p.lostAt = nil, wire.LongAgo
	}
}

// trace notes that some sources have had a version of an item.
func (n *News) trace(i store.Index, version item.Version, to sources) {
	p := &n.pedigree
	if _, has := p.unsourced[i]; !has {
		return
	}
	if p.restOn(to); version >= n.order.version(i) {
		delete(p.unsourced, i)
	}
}

// traceNotice takes a level neighbour for the source of an old version. Fresh ones come from too many, and blocks soon name them.
func (n *News) traceNotice(now time.Duration, from item.DeviceID, v *notice) {
	if known := n.start.neighbours[from]; known != nil && known.level && v.old(now) {
		if i, mine := n.find(v.key); mine > 0 && known.source != 0 && known.source == n.sourceAt(from) {
			n.trace(i, v.Version, sources{known.source: now})
		}
	}
}

// ownSources returns those that have all that this device confirms to others.
func (n *News) ownSources(now time.Duration) sources {
	p := &n.pedigree
	if n.start.level {
		return sources{n.ownSource(): now}
	} else if p.lostAt != wire.Never {
		return sources{unknownSource: now}
	}
	return p.told()
}

func (n *News) ownSource() source { return sourceOf(n.self, n.Run) }

func (p *pedigree) told() sources {
	s := sources{}
	if maps.Copy(s, p.sources); !p.proved {
		s[p.disk] = p.at
	}
	return s
}

// isUnconfirmed reports whether this device cannot tell others that an item's version is known elsewhere.
func (n *News) isUnconfirmed(i store.Index) bool {
	_, unsourced := n.pedigree.unsourced[i]
	return unsourced || n.pages.proof.unconfirmed[i]
}

// readSourcesOf takes those that come with a block or with verdicts. If it names none, its sender has at least had all of it.
func (n *News) readSourcesOf(now time.Duration, from item.DeviceID, r *wire.Reader) sources {
	if s := readSources(now+tokenStep, r); r.OK() && len(s) > 0 {
		return s
	}
	return sources{cmp.Or(n.sourceAt(from), unknownSource): now}
}

// wantPedigree follows the start or the question of a neighbour that meets this device by a time.
func (n *News) wantPedigree(now, metAt time.Duration) {
	if p := &n.pedigree; !n.start.level && metAt < p.lostAt {
		if p.tellAt == wire.Never {
			p.askAt = max(p.askAt, now+n.turn(0, 0.25))
		}
		p.wantedAt, p.tellAt = max(p.wantedAt, metAt), min(p.tellAt, max(now, metAt+2*tokenStep, p.toldAt+n.round()/4))
	}
}

// stepPedigree tells it once it is of use, and until then looks up the unsourced versions. Mates have mostly the same, and overhear the answers.
func (n *News) stepPedigree(now time.Duration) time.Duration {
	p := &n.pedigree
	if n.start.level {
		return wire.Never
	} else if now < p.tellAt {
		return p.tellAt
	}
	var open []store.Index
	upTo := min(now, p.lostAt)
	for i, since := range p.unsourced {
		if upTo = min(upTo, since); since <= p.wantedAt+2*tokenStep {
			open = append(open, i)
		}
	}
	if len(open) == 0 || upTo > p.toldUpTo { // that may do for some
		w := n.beginPages(opPedigree)
		w.Age(now-upTo, tokenStep)
		p.told().write(now, w)
		n.Out.Add(wire.Pages, *w)
		p.toldAt, p.toldUpTo = now, upTo
	}
	if len(open) == 0 {
		if p.tellAt = wire.Never; now < p.wantedAt+2*tokenStep {
			p.tellAt = max(p.wantedAt+2*tokenStep, now+n.round()/4)
		}
		return p.tellAt
	}
	p.tellAt = now + 2*n.hop()
	if checker := n.chooseChecker(now, true); checker != 0 && now >= p.askAt {
		slices.SortFunc(open, func(a, b store.Index) int {
			return cmp.Or(cmp.Compare(p.unsourced[a], p.unsourced[b]), cmp.Compare(a, b))
		})
		w := n.beginLookup(n.tokenAt(now), checker)
		for _, i := range open[:min(len(open), maxLookups-1)] {
			n.writeLookup(w, n.Store.Entry(i).Key)
		}
		n.Out.AddWith(wire.Lookup, *w, n.wayField(now).With(tagOnlyAsked, "").With(tagForSource, ""))
		p.askAt = now + max(n.turn(0.2, 0.6)/time.Duration(1+len(open)/maxLookups), 4*n.hop())
	}
	return p.tellAt
}

func sourcesField(now time.Duration, s sources) field.List {
	var w wire.Writer
	s.write(now, &w)
	return field.List("").With(tagSources, string(w))
}
