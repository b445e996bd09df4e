package sites

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A question goes to the next hop on the way to its base, and on from there unless that has the answer. Whoever overhears an answer keeps it.
// Each hop repeats its own part, so a loss costs one hop's time. Questions and answers are all safe to lose.

const (
	// A question stands for asksFor after it was last put, and is repeated meanwhile. A link loses nothing.
	asksFor, radioRepeat, linkRepeat = 4 * time.Second, 800 * time.Millisecond, 3 * time.Second
	// speaksEvery gathers what a device on a busy way has to say into fewer frames.
	speaksEvery = 150 * time.Millisecond
	// passingFor is how long an answer that names no version is passed on: that there is no such item, or a listing's sum.
	passingFor = 3 * time.Second
	// keptFor lets the notice of an answer's version come, and a listing be read.
	keptFor = 30 * time.Second

	// Questions that nobody waits for get half of maxOpen.
	maxOpen, maxReplies = 128, 1024
	// maxUnlisted bounds the answers about what is not in the catalog.
	maxUnlisted = 4096
	// entryBytes is the most that one question or answer takes.
	entryBytes = 1 + 8 + 7 + maxSelectionBytes
)

// subject is what a question is about: an item, or with a selection a listing, whose version is its sum.
type subject struct {
	key       item.Key
	selection *Selection
}

type question struct {
	subject
	version    item.Version // the highest that an asker has
	due, until time.Duration
	askers     []Peer // other than this device
}

type answer struct {
	version item.Version // 0 if there is no such item
	at      time.Duration
}

// owed is an answer that waits to be sent.
type owed struct {
	feed    uint32
	key     item.Key
	version item.Version
}

// The forms of an entry, each of which has a key and a version. The version of a question is the one that its sender has.
const answerForm, itemForm, listingForm = 1, 2, 3

// Ask seeks the answers that an item lacks. One that a read waits for is asked for at once.
func (s *Sites) Ask(now time.Duration, i store.Index, awaited bool) {
	for _, f := range s.feeds {
		owner := s.Store.Owner(i)
		if (awaited || len(f.open) < maxOpen/2) && (f.filters(owner, s.Store.Name(i)) || f.leavesOut(owner) && s.IsStray(i)) {
			s.ask(now, f, s.Store.Entry(i).Key, awaited)
		}
	}
}

func (s *Sites) ask(now time.Duration, f *feed, key item.Key, awaited bool) {
	if _, has := s.answerTo(now, f, subject{key: key}); has {
		return
	}
	due := now
	if !awaited { // a neighbour's answer may do for this device too
		due += wire.Between(s.Rand, 0, radioRepeat)
	}
	f.put(now, subject{key: key}, due)
}

// Answer returns a message of kind wire.Abroad that answers for an item's version, or nil. It goes with the body, so that no hearer has to ask.
// That holds while the feed is out of reach too, or the hearer's copy would be a stray.
func (s *Sites) Answer(i store.Index) (w wire.Writer) {
	for _, f := range s.strays.goesBy {
		if e := s.Store.Entry(i); !item.AtHome(s.Store.Owner(i), f.site) && f.answers[e.Key].version == e.Version {
			beginTalk(&w, f.id, 0)
			writeEntry(&w, answerForm, e.Key, e.Version)
			break
		}
	}
	return w
}

// Absent asks about an item that the catalog lacks. It reports whether every base at which its owner is not at home
// has lately said that it knows none, and so promised its first version.
func (s *Sites) Absent(now time.Duration, owner string, key item.Key) bool {
	absent := true
	for _, f := range s.feeds {
		if f.leavesOut(owner) {
			a, has := f.answers[key]
			absent = absent && has && a.version == 0 && now <= a.at+passingFor+asksFor
			s.ask(now, f, key, true)
		}
	}
	return absent
}

// answerTo returns an answer that is not behind this catalog.
func (s *Sites) answerTo(now time.Duration, f *feed, about subject) (answer, bool) {
	a, has := f.answers[about.key]
	if about.selection != nil || a.version == 0 {
		has = has && now < a.at+passingFor
	}
	return a, has && a.version >= s.version(about.key)
}

func (f *feed) question(key item.Key) *question {
	if at := slices.IndexFunc(f.open, func(q *question) bool { return q.key == key }); at >= 0 {
		return f.open[at]
	}
	return nil
}

// put returns nil if there is no room, or nobody to ask.
func (f *feed) put(now time.Duration, about subject, due time.Duration) *question {
	q := f.question(about.key)
	if f.silent(now) || f.way.ID == 0 || q == nil && len(f.open) >= maxOpen {
		return nil
	}
	if q == nil {
		q = &question{subject: about, due: due}
		f.open = append(f.open, q)
	}
	q.until = now + asksFor
	return q
}

func (s *Sites) sweep(now time.Duration, f *feed) {
	f.open = slices.DeleteFunc(f.open, func(q *question) bool { return now > q.until })
	maps.DeleteFunc(f.listings, func(_ item.Key, l *listing) bool { return now > l.lastAt+keptFor })
	for _, l := range f.listings {
		s.match(now, f, l)
	}
	if now > f.sweptAt+keptFor {
		f.sweptAt = now
		maps.DeleteFunc(f.answers, func(key item.Key, a answer) bool {
			return now > a.at+keptFor && (a.version == 0 || a.version != s.version(key) && !s.holdsUpTo(key, a.version))
		})
	}
}

// holdsUpTo reports whether an answer keeps an outdated copy from being a stray.
func (s *Sites) holdsUpTo(key item.Key, version item.Version) bool {
	i, known := s.Store.Find(key)
	if !known {
		return false
	}
	body, holds := s.Store.Held(i)
	return holds && body.Version <= version
}

// Hear takes a message of kind wire.Abroad.
func (s *Sites) Hear(now time.Duration, from Peer, r *wire.Reader) {
	id, to := uint32(r.Fixed(4)), item.DeviceID(r.Fixed(4))
	var f *feed
	for _, feeds := range [...][]*feed{s.strays.goesBy, s.feeds} {
		if at := slices.IndexFunc(feeds, func(f *feed) bool { return f.id == id }); at >= 0 {
			f = feeds[at]
		}
	}
	for b := s.bookOf(from.Name); r.More(); {
		form, about, version := r.Uint(listingForm), subject{key: item.Key(r.Fixed(8))}, item.Version(r.Version())
		if form == listingForm {
			about.selection = readSelection(r)
		}
		switch {
		case !r.OK():
		case form == answerForm && f != nil:
			s.hearAnswer(now, f, about.key, version)
		case form < itemForm || to != s.self:
		case b != nil && b.id == id && about.selection != nil:
			s.reply(from, owed{id, about.key, s.list(now, b, about, version)})
		case b != nil && b.id == id:
			s.answer(from, b, about.key, version)
		case f != nil:
			s.hearQuestion(now, f, from, about, version)
		}
	}
}

// Wanted takes a far end's want for a body as a question, if it is told only its share.
// One that has overtaken its notice is mostly for that site's own item, and an answer would make that a version which the base lacks.
func (s *Sites) Wanted(from Peer, key item.Key, theirs item.Version) {
	if b := s.bookOf(from.Name); b != nil && theirs <= s.version(key) {
		s.answer(from, b, key, theirs)
	}
}

func (s *Sites) answer(from Peer, b *book, key item.Key, theirs item.Version) {
	i, _ := s.Store.Find(key)
	switch mine := s.version(key); {
	case theirs > mine || mine == 0:
		if b.promiseAbove(key, theirs) {
			s.noteLacked(key, theirs)
			s.reply(from, owed{b.id, key, theirs})
		}
	case !s.Store.IsChunk(i) && !item.AtHome(s.Store.Owner(i), b.site):
		s.Count("site_promises", 1)
		if b.promise(i); theirs < mine {
			s.Host.Owe(b.site, i, theirs == 0)
		}
		s.reply(from, owed{b.id, key, mine})
	}
}

func (s *Sites) hearQuestion(now time.Duration, f *feed, from Peer, about subject, theirs item.Version) {
	if !from.isFar() {
		from = Peer{}
	}
	if about.selection != nil {
		theirs = 0
	}
	if a, has := s.answerTo(now, f, about); has && a.version >= theirs {
		s.reply(from, owed{f.id, about.key, a.version})
	} else if q := f.put(now, about, now); q != nil {
		if q.version = max(q.version, theirs); !slices.Contains(q.askers, from) {
			q.askers = append(q.askers, from)
		}
	}
}

func (s *Sites) reply(to Peer, o owed) {
	if list := s.replies[to]; len(list) < maxReplies && !slices.Contains(list, o) {
		s.replies[to] = append(list, o)
	}
}

func (s *Sites) hearAnswer(now time.Duration, f *feed, key item.Key, version item.Version) {
	q := f.question(key)
	was, had := f.answers[key]
	listing := q != nil && q.selection != nil
	if !listing && (version < s.version(key) || version < was.version) || !had && len(f.answers) >= s.Store.Len()+maxUnlisted {
		return
	}
	if f.answers[key] = (answer{version, now}); q != nil && version >= q.version {
		f.open = slices.DeleteFunc(f.open, func(other *question) bool { return other == q })
		for _, asker := range q.askers {
			s.reply(asker, owed{f.id, key, version})
		}
	}
	if listing {
		if plain, _ := q.selection.key(); f.listings[plain] != nil && key != plain {
			f.listings[plain].last = answer{version, now}
			s.match(now, f, f.listings[plain])
		}
	} else if version != was.version || version == 0 {
		s.Host.Answered(key)
	}
}

// Talk returns the next message of kind wire.Abroad for a peer, of about so many bytes at most, or nil.
func (s *Sites) Talk(now time.Duration, to Peer, room int) (w wire.Writer) {
	waiting := s.replies[to]
	if len(waiting) > 0 {
		id := waiting[0].feed
		beginTalk(&w, id, 0)
		s.replies[to] = slices.DeleteFunc(waiting, func(o owed) bool {
			if o.feed != id || len(w) > room {
				return false
			}
			writeEntry(&w, answerForm, o.key, o.version)
			return true
		})
		return w
	}
	for _, f := range s.feeds {
		if f.way.isFar() && f.way != to || !f.way.isFar() && to.isFar() || f.dueAt(now) > now {
			continue
		}
		beginTalk(&w, f.id, s.nextHop(now, f))
		for _, q := range f.open {
			if q.due <= now && now <= q.until && len(w) <= max(room, 8) {
				s.tellQuestion(now, &w, f, q)
			}
		}
		return w
	}
	return nil
}

func (s *Sites) tellQuestion(now time.Duration, w *wire.Writer, f *feed, q *question) {
	if q.due = now + radioRepeat; f.way.isFar() {
		q.due = now + linkRepeat
	}
	if s.Count("site_questions", 1); q.selection == nil {
		writeEntry(w, itemForm, q.key, max(q.version, s.version(q.key)))
		return
	}
	var sum item.Version
	if f.way.ID == f.base {
		sum = s.sum(s.abroad(f.site, q.subject))
	}
	writeEntry(w, listingForm, q.key, sum)
	q.selection.write(w)
}

// beginTalk names the feed, and the device that is asked.
func beginTalk(w *wire.Writer, feed uint32, to item.DeviceID) {
	w.Fixed(uint64(feed), 4)
	w.Fixed(uint64(to), 4)
}

func writeEntry(w *wire.Writer, form uint64, key item.Key, version item.Version) {
	w.Uint(form)
	w.Fixed(uint64(key), 8)
	w.Version(uint64(version))
}

func (f *feed) dueAt(now time.Duration) time.Duration {
	due := never
	for _, q := range f.open {
		if max(q.due, now) <= q.until {
			due = min(due, q.due)
		}
	}
	return due
}

// Step says what is due on the radio, and returns when more will be.
func (s *Sites) Step(now time.Duration, out *wire.Outbox) time.Duration {
	if now >= s.wordDue {
		s.TellWords(now, out)
	}
	if len(s.feeds) == 0 && len(s.replies) == 0 {
		return s.wordDue
	}
	if now >= s.spokeAt+speaksEvery || out.Open() {
		for range 2 { // answers, and questions
			if w := s.Talk(now, Peer{}, wire.MaxMessageBytes-entryBytes); w != nil {
				s.spokeAt = now
				out.Add(wire.Abroad, w)
			}
		}
	}
	due := never
	if len(s.replies[Peer{}]) > 0 {
		due = now
	}
	for _, f := range s.feeds {
		if !f.way.isFar() {
			due = min(due, f.dueAt(now))
		}
	}
	return min(max(due, s.spokeAt+speaksEvery), s.wordDue)
}
