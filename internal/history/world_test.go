package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

// rules are what the world plays by, so that a test can plant a bug in them.
type rules struct {
	decide  func(Facts) Decision
	fates   func([]*item.Commit) map[item.Version]Fate
	replace func(c, parent *item.Commit, mayRepeat bool)
}

var trueRules = rules{Decide, Fates, Replace}

// shelf is what one disk has of the item.
type shelf struct {
	saved   []Saved // lowest first
	list    List
	rulings Rulings
}

func (s shelf) clone() shelf {
	return shelf{slices.Clone(s.saved), slices.Clone(s.list), maps.Clone(s.rulings)}
}

func (s *shelf) add(v Saved, list List) {
	at, found := slices.BinarySearchFunc(s.saved, v, func(a, b Saved) int { return int(a.Version - b.Version) })
	if !found {
		s.saved = slices.Insert(s.saved, at, v)
	}
	for _, e := range append(List{EntryOf(v.Commit)}, list...) {
		if e.Version <= v.Version {
			s.list, _ = s.list.With(e)
		}
	}
}

func (s *shelf) top() Saved {
	if len(s.saved) == 0 {
		return Saved{Commit: &item.Commit{}}
	}
	return s.saved[len(s.saved)-1]
}

func (s *shelf) drop(fates map[item.Version]Fate) {
	s.saved = slices.DeleteFunc(s.saved, func(v Saved) bool { return fates[v.Version] == Spent || fates[v.Version] == Repeat })
}

// write is what a client did, and what the truth about it is.
type write struct {
	mark item.Mark
	at   time.Duration
	saw  []item.Mark // the writes that were on top when it, or a repeat of it, was saved
}

// world is one item, its owner, and a holder in each of two islands that never meet each other.
type world struct {
	rules
	owner, snapshot shelf
	holders         [2]shelf
	island          int
	now             time.Duration
	slowClock       bool
	wrongAges       bool // a holder has told times that are wrong
	losses          int
	writes          []write
	line            uint32       // of the last commit
	lastSigned      item.Version // in this run
	signings        int
	restless        bool // the owner did not stop signing
}

func (w world) clone() *world {
	w.owner, w.holders = w.owner.clone(), [2]shelf{w.holders[0].clone(), w.holders[1].clone()}
	w.writes = slices.Clone(w.writes)
	return &w
}

func (w *world) holder() *shelf { return &w.holders[w.island] }

// sign saves a commit on the owner and on the holder in its island.
func (w *world) sign(at Timing, parent item.Version, fill func(*item.Commit)) {
	w.signings++
	clock := 1000 + int64(w.now/time.Second)
	if w.slowClock {
		clock = 0
	}
	highest := max(w.owner.top().Version, w.holder().top().Version)
	c := &item.Commit{Line: uint32(w.signings), Version: NextVersion(highest, highest == w.lastSigned, clock, uint64(w.signings*7919%1000*1000))}
	if parent != 0 && parent == w.lastSigned {
		c.Line = w.line
	}
	fill(c)
	w.line, w.lastSigned = c.Line, c.Version
	w.owner.add(Saved{Commit: c, Timing: at}, nil)
	w.holder().add(Saved{Commit: c, Timing: at}, w.owner.list)
	w.tidy(&w.owner)
	w.tidy(w.holder())
}

func (w *world) tidy(s *shelf) {
	var commits []*item.Commit
	for _, v := range s.saved {
		commits = append(commits, v.Commit)
	}
	s.drop(w.fates(commits))
}

const undated, dated = false, true

// save takes the nth write, which is new if there have been n so far.
func (w *world) save(n int, dated bool) {
	mayRepeat, at := !dated || n < len(w.writes), w.now
	if n == len(w.writes) {
		w.writes = append(w.writes, write{mark: item.Mark(n + 1), at: w.now})
	}
	mark, parent := w.writes[n].mark, w.owner.top()
	if dated {
		at = w.writes[n].at
	}
	if w.owner.list.Names(mark) || at < w.now && parent.Version != 0 && parent.At >= at {
		return
	}
	w.writes[n].saw = append(slices.Clip(w.writes[n].saw), parent.Mark)
	w.sign(Timing{at, Measured}, parent.Version, func(c *item.Commit) {
		if c.Mark = mark; parent.Version != 0 {
			w.replace(c, parent.Commit, mayRepeat)
		}
		w.owner.rulings.Close(c.Version)
	})
}

// compare has the holder in the owner's island show what it has, and both act on the decision.
func (w *world) compare() {
	for range 8 {
		holder := w.holder()
		for _, v := range holder.saved {
			w.owner.add(v, holder.list)
		}
		if len(w.owner.saved) == 0 {
			return
		}
		d := w.decide(Facts{w.owner.saved, w.owner.list, w.owner.rulings})
		if !d.Again {
			w.owner.rulings = d.Rulings
			w.owner.drop(d.Fates)
			holder.drop(d.Fates)
			for _, v := range w.owner.saved {
				holder.add(v, w.owner.list)
			}
			return
		}
		w.sign(d.Top.Timing, d.Top.Version, func(c *item.Commit) { SignAgain(c, d) })
	}
	w.restless = true
}

func (w *world) loseDisk(to shelf, slowClock bool) {
	w.owner, w.lastSigned, w.slowClock = to.clone(), 0, slowClock
	w.losses++
}

// reverseTimes makes a holder tell times that are as wrong as can be.
func (w *world) reverseTimes() {
	for n := range w.holder().saved {
		v := &w.holder().saved[n]
		v.Timing = Timing{time.Hour - v.At, WallClock}
	}
	w.wrongAges = true
}

type event struct {
	name string
	play func(*world)
}

// events lists what can happen next. A message that is lost is a comparison that does not happen.
func (w *world) events() []event {
	events := []event{
		{"write", func(w *world) { w.save(len(w.writes), undated) }},
		{"move", func(w *world) { w.island = 1 - w.island }},
		{"compare", (*world).compare},
	}
	if w.losses > 0 {
		events = append(events, event{"write with a date", func(w *world) { w.save(len(w.writes), dated) }})
	}
	for n := range w.writes {
		if !w.owner.list.Names(w.writes[n].mark) {
			events = append(events,
				event{fmt.Sprint("repeat ", n+1), func(w *world) { w.save(n, undated) }},
				event{fmt.Sprint("repeat ", n+1, " with a date"), func(w *world) { w.save(n, dated) }})
		}
	}
	if len(w.owner.saved) > 0 && w.snapshot.saved == nil {
		events = append(events, event{"snapshot", func(w *world) { w.snapshot = w.owner.clone() }})
	}
	if len(w.owner.saved) > 0 && w.losses < 2 {
		events = append(events,
			event{"lose the disk", func(w *world) { w.loseDisk(w.snapshot, false) }},
			event{"lose the disk and the clock", func(w *world) { w.loseDisk(w.snapshot, true) }})
	}
	if w.losses > 0 && len(w.owner.saved) == 0 && len(w.holder().saved) > 0 {
		events = append(events, event{"fetch a copy", func(w *world) { w.owner.add(w.holder().top(), nil) }})
	}
	if w.losses > 0 && !w.wrongAges {
		events = append(events, event{"reverse the holder's times", (*world).reverseTimes})
	}
	return events
}

// judge lets the owner meet both holders until all is calm, and says what is wrong then.
func (w *world) judge() string {
	for range 4 {
		w.compare()
		w.island = 1 - w.island
	}
	signings := w.signings
	if w.compare(); w.restless || w.signings > signings {
		return "the owner goes on signing"
	}
	if len(w.writes) == 0 {
		return ""
	}
	top := w.owner.top()
	if latest := w.writes[len(w.writes)-1].mark; top.Mark != latest && !w.wrongAges {
		return fmt.Sprintf("write %d is on top, not %d", top.Mark, latest)
	}
	fates := Decide(Facts{w.owner.saved, w.owner.list, w.owner.rulings}).Fates
	for _, saved := range w.writes {
		seen := slices.ContainsFunc(w.writes, func(later write) bool { return slices.Contains(later.saw, saved.mark) })
		displaced := slices.ContainsFunc(w.owner.saved, func(v Saved) bool { return v.Mark == saved.mark && fates[v.Version] == Displaced })
		switch {
		case saved.mark == top.Mark && displaced:
			return fmt.Sprintf("write %d is on top, and displaced too", saved.mark)
		case saved.mark != top.Mark && !displaced && !seen:
			return fmt.Sprintf("write %d is lost", saved.mark)
		case displaced && w.losses == 0:
			return fmt.Sprintf("write %d is displaced, though no disk was lost", saved.mark)
		}
	}
	return ""
}

// explore plays every sequence of up to so many events, and returns the first that ends wrongly.
func (w *world) explore(events int, played *int) (story []string) {
	*played++
	if wrong := w.clone().judge(); wrong != "" {
		return []string{wrong}
	}
	if events == 0 {
		return nil
	}
	for _, e := range w.events() {
		next := w.clone()
		next.now += 10 * time.Second
		e.play(next)
		if story := next.explore(events-1, played); story != nil {
			return append([]string{e.name}, story...)
		}
	}
	return nil
}
