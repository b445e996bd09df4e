package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// Any neighbour that has echoed the greeting may have news that the checker lacks, and so must answer each lookup. Its silence says nothing.
// Beside more than fewStarts other starts, they are asked only once the checker's version has come, or each would send its own.
//
// The air cannot carry that through the minutes of a stream. A level device's answer then stands for each neighbour that it covers:
// it is known to have all that the neighbour had when it was met here, but for what was on this device's own disk. That is
// what the whole levelling waits for. The level device tells whose states it includes, and a starting neighbour tells its pedigree.
const (
	fewStarts = 6
	// maxCovers is how many level devices' words are kept.
	maxCovers = 64
)

// inCrowd reports whether the checker is asked before the others.
func (n *News) inCrowd() bool {
	starts := 0
	for _, l := range n.Links.Neighbours() {
		known := n.start.neighbours[l.ID]
		starts += b2i(known != nil && !known.level)
	}
	return starts > fewStarts || n.start.streamed
}

// unanswered returns the neighbours whose word on an item is lacking, or whose version has yet to come.
func (n *News) unanswered(l *lookup) []item.DeviceID {
	_, mine := n.find(l.key)
	return slices.DeleteFunc(slices.Clone(n.start.answered), func(id item.DeviceID) bool { return n.gaps.byPeer[id] == nil || n.hasSpoken(id, l, mine) })
}

// allHaveSpoken reports whether not even a neighbour that has left its echo to others can have anything to add.
func (n *News) allHaveSpoken(l *lookup) bool {
	_, mine := n.find(l.key)
	return n.start.streamed && !slices.ContainsFunc(n.gaps.list, func(g *gap) bool { return !n.hasSpoken(g.peer, l, mine) })
}

// hasSpoken reports whether a neighbour, or a level device that covers it, has told a version that is no higher than this catalog's.
func (n *News) hasSpoken(id item.DeviceID, l *lookup, mine item.Version) bool {
	if theirs, answered := l.answers[id]; answered || !n.start.streamed {
		return answered && theirs <= mine
	}
	return slices.ContainsFunc(l.backers, func(b backer) bool { return b.version <= mine && b.askedAt >= n.coveredSince(id, b.source) })
}

// awaitsAnswers reports whether some such word is still waited for, as long as the whole levelling would wait for that neighbour.
func (n *News) awaitsAnswers(now time.Duration, l *lookup) bool {
	return slices.ContainsFunc(n.unanswered(l), func(id item.DeviceID) bool {
		return now < l.foundAt+n.awaitedFor(now, n.gaps.byPeer[id])
	})
}

// awaitsProofs reports whether the neighbours are not to be asked yet, since many will be covered once their disks are proved.
// Their answers would hardly all come, and would take the air from the proofs.
func (n *News) awaitsProofs(now time.Duration, l *lookup) bool {
	if !n.pages.proof.goesFirst(now) {
		return false
	}
	uncovered := 0
	for _, id := range n.unanswered(l) {
		known := n.start.neighbours[id]
		uncovered += b2i(known != nil && known.pedigree.sources != nil)
	}
	if uncovered > fewStarts {
		n.lookups.uncoveredAt = now
	}
	return uncovered > fewStarts
}

// backer is a level device whose version of an item has been told, by itself or by a start.
type backer struct {
	source  source
	version item.Version
	askedAt time.Duration
}

// word is a neighbour's pedigree, or the catalogs that a level device includes.
type word struct {
	sources sources
	heardAt time.Duration
	tellAt  time.Duration // the earliest for a level device's to be told here
}

// coveredSince returns from when on a level device's answers stand for a neighbour's, or wire.Never.
func (n *News) coveredSince(id item.DeviceID, by source) time.Duration {
	known := n.start.neighbours[id]
	if known == nil || known.source == 0 {
		return wire.Never
	}
	if since, covered := known.covered[by]; covered {
		return since
	}
	if last := n.gaps.included[id]; last.source == known.source && last.at >= known.metAt {
		return wire.LongAgo
	}
	since := min(n.includesSince(by, word{sources: sources{known.source: known.metAt}, heardAt: known.metAt}), n.includesSince(by, known.pedigree))
	if since != wire.Never && len(known.covered) < maxCovers {
		known.covered[by] = since
	}
	return since
}

// includesSince returns when a level device was known to include all that a word names, or wire.Never.
func (n *News) includesSince(by source, w word) time.Duration {
	if w.sources == nil {
		return wire.Never
	}
	since, included := w.heardAt, n.start.covers[by]
	for each, at := range w.sources {
		if each == by || each == n.pedigree.disk || each == n.ownSource() {
			continue
		}
		if upTo, has := included.sources[each]; !has || upTo < at {
			return wire.Never
		}
		since = max(since, included.heardAt)
	}
	return since
}

// answered is a claim that a level device has all the news of.
type answered struct {
	by      source
	subject item.DeviceID
	id      claims.ID
}

// mayBeBeyondBackers is mayBeBeyondAsking for an item that has been looked up. A start can answer no claim itself,
// so a level neighbour that only one start hears one way would stop the reads of all.
func (n *News) mayBeBeyondBackers(l *lookup, e *store.Entry) bool {
	return slices.ContainsFunc(n.beyondAsking, func(c claims.Claim) bool {
		return n.isAbout(&c, e.OwnerID) && !slices.ContainsFunc(l.backers, func(b backer) bool {
			return c.OneWay && b.version <= e.Version && b.askedAt >= n.answeredSince(&c, b.source)
		})
	})
}

// answeredSince returns when a level device was known to include what a claim is about, or wire.Never.
func (n *News) answeredSince(c *claims.Claim, by source) time.Duration {
	s, key := &n.start, answered{by, c.Subject, c.ID}
	if since, known := s.answers[key]; known {
		return since
	}
	if n.includedBy(by, c.Subject) < c.AsOf {
		return wire.Never
	}
	if s.answers == nil || len(s.answers) >= maxCovers*maxCovers {
		s.answers = map[answered]time.Duration{}
	}
	s.answers[key] = s.covers[by].heardAt
	return s.answers[key]
}

// includedBy returns the time of the last state of a device that a level one is known to include, or wire.LongAgo.
func (n *News) includedBy(by source, id item.DeviceID) time.Duration {
	last := wire.LongAgo
	for each, upTo := range n.start.covers[by].sources {
		if each.device() == id {
			last = max(last, upTo)
		}
	}
	return last
}

// reachedIslandAt returns when a neighbour that hears no question last had nothing that the island of this start's checker lacks.
// A claim on it would be obeyed at every site before any level device had answered it.
func (n *News) reachedIslandAt(now time.Duration, id item.DeviceID) time.Duration {
	if n.start.level || n.lookups.backer == 0 {
		return wire.LongAgo
	}
	n.lookups.uncoveredAt = now
	return n.includedBy(n.lookups.backer, id)
}

// hearPedigree keeps the first that is recent enough, since level devices are always a little behind the latest. One that names a disk gives way once that is proved.
func (n *News) hearPedigree(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	upTo, told := heardAt-r.Age(tokenStep)-tokenStep/2, readSources(now+tokenStep, r)
	known := n.start.neighbours[from]
	if !r.OK() || known == nil || known.source != n.sourceAt(from) || upTo < known.metAt {
		return
	}
	better := known.pedigree.sources == nil
	for each := range known.pedigree.sources {
		_, stays := told[each]
		better = better || !stays && each != n.pedigree.disk
	}
	if better {
		known.pedigree = word{sources: told, heardAt: now}
	}
}

// tellCover tells whose states a level device includes: this one, or one whose answer it passes on.
func (n *News) tellCover(now time.Duration, by source) {
	s := &n.start
	cover := s.covers[by]
	if now < cover.tellAt {
		return
	}
	if by == n.ownSource() {
		cover.sources = sources{by: now}
		for _, last := range n.gaps.included {
			if last.source != 0 {
				cover.sources[last.source] = last.at
			}
		}
	}
	if len(cover.sources) > 0 {
		w := n.beginPages(opCover)
		w.Fixed(uint64(by), 8)
		cover.sources.write(now, w)
		n.Out.Add(wire.Pages, *w)
		cover.tellAt = now + n.round()/2
		s.covers[by] = cover
	}
}

func (n *News) hearCover(now, heardAt time.Duration, r *wire.Reader) {
	by, told := source(r.Fixed(8)), readSources(heardAt-tokenStep, r)
	s := &n.start
	if !r.OK() || s.level || by == n.ownSource() {
		return
	}
	if len(s.covers) >= maxCovers {
		clear(s.covers)
	}
	cover := s.covers[by]
	for each, at := range cover.sources {
		if later, has := told[each]; has && later < at || !has && len(told) < maxSources {
			told[each] = at
		}
	}
	s.covers[by] = word{told, now, cover.tellAt}
	for id := range s.neighbours {
		n.coveredSince(id, by) // or the next such word would date it later
	}
}

// wordsField asks those whom a question names for their pedigrees, as of when the last of them was met.
func (n *News) wordsField(now time.Duration, named []item.DeviceID) field.List {
	if !n.start.streamed {
		return ""
	}
	metAt := n.start.at
	for _, id := range named {
		if known := n.start.neighbours[id]; known != nil && !known.level {
			metAt = max(metAt, known.metAt)
		}
	}
	var w wire.Writer
	w.Age(now-metAt, tokenStep)
	n.lookups.uncoveredAt = now
	return field.List("").With(tagWantsPedigree, string(w))
}
