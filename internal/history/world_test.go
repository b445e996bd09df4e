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
	replace func(c, parent *item.Commit, keep bool)
}

var trueRules = rules{Decide, Fates, Replace}

// shelf is what one disk has of the item.
type shelf struct {
	saved   []Saved // lowest first
	list    List
	rulings Rulings
	heardOf []item.Version // by the news
	news    News

	topSince, firstBegan, began time.Duration
}

func (s shelf) clone() shelf {
	s.saved, s.list, s.rulings, s.heardOf = slices.Clone(s.saved), slices.Clone(s.list), maps.Clone(s.rulings), slices.Clip(s.heardOf)
	return s
}

func (s *shelf) add(v Saved, list List) {
	at, found := slices.BinarySearchFunc(s.saved, v, func(a, b Saved) int { return int(a.Version - b.Version) })
	if !found {
		s.saved = slices.Insert(s.saved, at, v)
	}
	for _, e := range append(List{EntryOf(v.Commit)}, list...) {
		if e.Here = false; e.Version <= v.Version {
			s.list, _ = s.list.With(e)
		}
	}
	s.hear(v)
}

func (s *shelf) hear(v Saved) {
	if v.Version > s.news.Version {
		s.news, s.heardOf = News{Version: v.Version, At: v.At}, append(s.heardOf, v.Version)
	}
}

func (s *shelf) lacks() bool {
	return slices.ContainsFunc(s.heardOf, func(v item.Version) bool { return s.list.Gap(v) != 0 })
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
	mark  item.Mark
	at    time.Duration
	saved bool
	saw   []item.Mark // the writes that were on top when it, or a repeat of it, was saved

	ifMatch item.Version
	stage   Stage // on the owner's present disk
	version item.Version
	over    item.Version
	final   bool // it is not repeated: it is too old, or was never saved and the only disk that knew of it is gone
}

// world is one item, its owner, and a holder in each of two islands that never meet each other.
type world struct {
	rules
	extras              func(*world) []event
	owner, snapshot     shelf
	holders             [2]shelf
	island              int
	now                 time.Duration
	slowClock           bool
	wasSlow, wasSetBack bool
	wrongAges           bool // a holder has told times that are wrong
	losses              int
	writes              []write
	pending             Saved        // signed, and on no other disk
	line                uint32       // of the last commit
	lastSigned          item.Version // in this run
	signings            int
	wrong               string // what has gone wrong on the way
}

func (w world) clone() *world {
	w.owner, w.holders = w.owner.clone(), [2]shelf{w.holders[0].clone(), w.holders[1].clone()}
	w.writes = slices.Clone(w.writes)
	return &w
}

func (w *world) holder() *shelf { return &w.holders[w.island] }

func (w *world) facts(about *Write) Facts {
	run := Run{Number: 1, Began: w.owner.began, FirstBegan: w.owner.firstBegan, HeldSince: w.owner.topSince, Now: w.now, Signed: w.lastSigned, Lacks: w.owner.lacks()}
	return Facts{w.owner.saved, w.owner.list, w.owner.rulings, w.owner.news, run, about}
}

// sign makes a commit above a version.
func (w *world) sign(at time.Duration, above, parent item.Version, fill func(*item.Commit)) *item.Commit {
	w.signings++
	clock := 1000 + int64(at/time.Second)
	if w.slowClock {
		clock = 0
	}
	highest := max(w.owner.news.Version, above, w.lastSigned)
	c := &item.Commit{Line: uint32(w.signings), Version: NextVersion(highest, highest != 0 && highest == w.lastSigned, clock, uint64(w.signings*7919%1000*1000))}
	if parent != 0 && parent == w.lastSigned {
		c.Line = w.line
	}
	fill(c)
	w.line, w.lastSigned = c.Line, c.Version
	return c
}

// store saves a commit on the owner and on the holder in its island.
func (w *world) store(v Saved) {
	if !v.Again {
		truth := &w.writes[v.Mark-1]
		truth.saved, truth.stage, truth.saw = true, Fresh, append(slices.Clip(truth.saw), w.markOf(v.Parent))
		w.owner.list, _ = w.owner.list.With(Entry{v.Version, v.Parent, v.Mark, true})
		w.owner.rulings.Close(v.Version)
	}
	w.owner.add(v, nil)
	w.holder().add(v, w.owner.list)
	w.tidy(&w.owner)
	w.tidy(w.holder())
}

func (w *world) markOf(v item.Version) item.Mark {
	if at, found := w.owner.list.Search(v); found {
		return w.owner.list[at].Mark
	}
	return 0
}

func (w *world) tidy(s *shelf) {
	var commits []*item.Commit
	for _, v := range s.saved {
		commits = append(commits, v.Commit)
	}
	s.drop(w.fates(commits))
}

// newWrite returns the number of a write that a client is about to send for the first time.
func (w *world) newWrite() int {
	w.writes = append(w.writes, write{mark: item.Mark(len(w.writes) + 1), at: w.now})
	return len(w.writes) - 1
}

// admit has a write judged, and signed above a version if it may be.
func (w *world) admit(n int, sending Sending, above item.Version) (signed Saved) {
	truth, parent := &w.writes[n], w.owner.top()
	about := &Write{Mark: truth.mark, At: w.now, Sending: sending, Stage: truth.stage, Version: truth.version, Over: truth.over}
	if about.SawHeld = truth.ifMatch != 0 && truth.ifMatch == parent.Version; sending == Dated || truth.stage != Fresh {
		about.At = truth.at
	}
	d := w.decide(w.facts(about))
	if d.Verdict == AskIsland {
		if at := slices.IndexFunc(w.holder().list, func(e Entry) bool { return e.Mark == truth.mark }); at >= 0 {
			w.owner.list, _ = w.owner.list.With(w.holder().list[at])
		}
		about.Asked = true
		d = w.decide(w.facts(about))
	}
	switch {
	case d.Verdict == IsSaved && w.markOf(d.SavedAs) != truth.mark:
		w.wrong = "a write is called saved under another's number"
	case d.Verdict != Sign && truth.at == w.now:
		w.wrong = "a new write is refused"
	case d.Verdict == Superseded && truth.stage == PutOff && !slices.ContainsFunc(w.writes[n:], func(later write) bool { return later.saved }) && w.losses == 0:
		w.wrong = "a write is called superseded by an earlier one"
	case d.Verdict != Sign, truth.ifMatch != 0 && truth.ifMatch != w.owner.news.Version:
	case w.owner.lacks() && w.holder().list.Names(truth.mark):
		w.wrong = "an owner that knows of a loss saves a repeat, though its island knows the write"
	default:
		truth.over = w.owner.news.Version
		known := max(truth.over, w.holder().top().Version, w.lastSigned)
		signed = Saved{Timing: Timing{about.At, Measured}, Commit: w.sign(d.NumberAt, above, parent.Version, func(c *item.Commit) {
			if c.Mark = truth.mark; parent.Version != 0 {
				w.replace(c, parent.Commit, d.Keep)
			}
		})}
		if sending == Dated && w.losses == 1 && !w.wasSlow && w.passesLaterWrite(signed, known) {
			w.wrong = "a dated repeat is numbered above a later write"
		}
	}
	return signed
}

// passesLaterWrite leaves out those below a number that the owner knew of, which it must exceed.
func (w *world) passesLaterWrite(v Saved, known item.Version) bool {
	return slices.ContainsFunc(w.holders[1-w.island].saved, func(s Saved) bool {
		return known < s.Version && s.Version < v.Version && w.writes[s.Mark-1].at > v.At
	})
}

// save takes the nth write. The holder says which numbers it knows, though their news may not have come.
func (w *world) save(n int, sending Sending) {
	if signed := w.admit(n, sending, w.holder().top().Version); signed.Commit != nil {
		w.store(signed)
	}
}

// settle deals with a pending write, once the news of the island has come.
func (w *world) settle() {
	v := w.pending
	if v.Commit == nil {
		return
	}
	w.pending = Saved{}
	w.owner.hear(w.holder().top())
	switch n := int(v.Mark - 1); w.decide(w.facts(&Write{Mark: v.Mark, At: v.At, Stage: Pending, Version: v.Version})).Verdict {
	case Offer:
		w.store(v)
	case SignAnew:
		w.save(n, Undated)
	default:
		w.wrong = "a signed write is given up, though it is the latest"
	}
}

// compare has the holder in the owner's island show what it has, and both act on the decision.
func (w *world) compare() {
	w.settle()
	for range 8 {
		holder := w.holder()
		for _, v := range holder.saved {
			w.owner.add(v, holder.list)
		}
		facts := w.facts(nil)
		facts.News.Sought = time.Minute
		d := w.decide(facts)
		switch {
		case d.Open:
			return
		case d.Again:
			w.store(Saved{Commit: w.sign(w.now, 0, d.Top.Version, func(c *item.Commit) { SignAgain(c, d) }), Timing: d.Top.Timing})
			continue
		}
		w.owner.rulings = d.Rulings
		w.owner.drop(d.Fates)
		holder.drop(d.Fates)
		for _, v := range w.owner.saved {
			holder.add(v, w.owner.list)
		}
		return
	}
	w.wrong = goesOnSigning
}

const goesOnSigning = "the owner goes on signing"

func (w *world) restart() {
	if len(w.owner.saved) == 0 || w.now > w.owner.began+RepeatFor {
		w.owner.firstBegan = w.now
	}
	w.owner.began, w.lastSigned = w.now, 0
}

func (w *world) loseDisk(to shelf, slowClock bool) {
	w.owner, w.pending, w.slowClock = to.clone(), Saved{}, slowClock
	w.restart()
	w.losses, w.wasSlow = w.losses+1, w.wasSlow || slowClock
	for n := range w.writes {
		w.writes[n].stage, w.writes[n].final = Fresh, w.writes[n].final || !w.writes[n].saved
	}
}

// reverseTimes makes a holder tell times that are as wrong as can be.
func (w *world) reverseTimes() {
	for n := range w.holder().saved {
		v := &w.holder().saved[n]
		v.Timing = Timing{time.Hour - v.At, WallClock}
	}
	w.wrongAges = true
}

// setBack restarts the holder with a clock that tells nothing, so that all it has seems new.
func (w *world) setBack() {
	for n := range w.holder().saved {
		w.holder().saved[n].Timing = Timing{w.now, SetBack}
	}
	w.wasSetBack = true
}

type event struct {
	name string
	play func(*world)
}

// events lists what can happen next. A message that is lost is a comparison that does not happen.
func (w *world) events() []event {
	events := []event{
		{"move", func(w *world) { w.island = 1 - w.island }},
		{"compare", (*world).compare},
	}
	if w.pending.Commit == nil { // or they would wait for it
		events = append(events, w.writings()...)
	}
	if len(w.owner.saved) > 0 && w.snapshot.saved == nil {
		events = append(events, event{"snapshot", func(w *world) { w.snapshot = w.owner.clone() }})
	}
	if len(w.owner.saved) > 0 && w.losses < 2 {
		events = append(events,
			event{"lose the disk", func(w *world) { w.loseDisk(w.snapshot, false) }},
			event{"lose the disk and the clock", func(w *world) { w.loseDisk(w.snapshot, true) }})
	}
	if w.losses > 0 && len(w.owner.saved) == 0 && len(w.holder().saved) > 0 && w.pending.Commit == nil {
		events = append(events, event{"fetch a copy", func(w *world) { w.owner.add(w.holder().top(), nil) }})
	}
	return append(events, w.extras(w)...)
}

func (w *world) writings() []event {
	events := []event{{"write", func(w *world) { w.save(w.newWrite(), Undated) }}}
	if w.losses > 0 {
		events = append(events, event{"write with a date", func(w *world) { w.save(w.newWrite(), First) }})
	}
	for n, truth := range w.writes {
		if !w.owner.list.Names(truth.mark) && !truth.final {
			events = append(events,
				event{fmt.Sprint("repeat ", n+1), func(w *world) { w.save(n, Undated) }},
				event{fmt.Sprint("repeat ", n+1, " with a date"), func(w *world) { w.save(n, Dated) }})
		}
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
	if w.compare(); w.signings > signings {
		return goesOnSigning
	} else if w.wrong != "" {
		return w.wrong
	}
	writes, top := slices.DeleteFunc(w.writes, func(truth write) bool { return !truth.saved }), w.owner.top()
	// A set-back time leaves the numbers to tell the order, or else the disk that signed the latest write.
	unknowable := w.wrongAges || w.wasSetBack && w.wasSlow && w.losses > 1
	if latest := writes[len(writes)-1].mark; top.Mark != latest && !unknowable {
		return fmt.Sprintf("write %d is on top, not %d", top.Mark, latest)
	}
	fates := Decide(w.facts(nil)).Fates
	for _, saved := range writes {
		seen := slices.ContainsFunc(writes, func(later write) bool { return slices.Contains(later.saw, saved.mark) })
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
		if e.play(next); next.owner.top().Version != w.owner.top().Version && next.losses == w.losses {
			next.owner.topSince = next.now
		}
		if story := next.explore(events-1, played); story != nil {
			return append([]string{e.name}, story...)
		}
	}
	return nil
}
