package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	listNotes = "list/"
	// MaxEntries is how many writes a device remembers, of its own items and those that it backs up. The oldest goes first.
	MaxEntries = 65_536

	gapsPerMessage = 32
	// An entry, or the count before an item's entries, takes at most this much of a message.
	entryBytes = 8 + 8 + 8

	listRetry, listRetries = 250 * time.Millisecond, 8
	// An own item's gap that a holder has left unanswered is asked for again this often, while there is word of that holder.
	listRest = 15 * time.Second
	maxGaps  = 4096
)

// Lists keeps each item's writes, and fills the gaps in them from other devices.
type Lists struct {
	*Device
	Of       map[item.Key]history.List
	order    []VersionID       // oldest first
	spared   []VersionID       // own ones whose turn to go has come too early
	added    uint64            // entries so far, on this disk
	trimmed  map[item.Key]bool // items whose earliest entries this run has dropped
	queries  []*query
	owed     []owedList
	Gaps     gaps
	cutsDue  time.Duration
	OnFilled func(item.Key)
}

// owedList is a gap of an own item that a silent holder may be alone in being able to fill.
type owedList struct {
	VersionID
	peer  item.DeviceID
	askAt time.Duration
}

// query asks one device, or anyone in reach, for entries.
type query struct {
	peer    item.DeviceID
	wanted  []lineage
	asked   []VersionID // in the last message: the missing entry of each of the first wanted
	token   uint64
	sendAt  time.Duration
	retries int
}

// lineage is a version whose ancestors are to be listed.
type lineage struct {
	VersionID
	then func() // may be nil
}

func newLists(d *Device) *Lists {
	l := &Lists{Device: d, Of: map[item.Key]history.List{}, trimmed: map[item.Key]bool{}, Gaps: loadGaps(d)}
	numbers := map[VersionID]uint64{}
	for note, value := range d.Store.Notes(listNotes) {
		id, ok := parseNoteName(listNotes, note)
		if number, e, _, whole := l.readNote(value, id.Version); ok && whole {
			l.Of[id.Key], _ = l.Of[id.Key].With(e)
			l.order, numbers[id], l.added = append(l.order, id), number, max(l.added, number)
		}
	}
	slices.SortStableFunc(l.order, func(a, b VersionID) int { return cmp.Compare(numbers[a], numbers[b]) })
	return l
}

// readNote also returns when the entry was noted. An earlier release did not say, so its entries count as old.
func (l *Lists) readNote(note []byte, version item.Version) (number uint64, e history.Entry, at time.Duration, ok bool) {
	r := wire.NewReader(note)
	number, e, at = r.Uint(1<<62), readEntry(&r, version), wire.LongAgo
	if e.Here = r.More() && ReadFlag(&r); r.More() {
		at = min(time.Duration(r.Int())*time.Second, l.Now)
	}
	return number, e, at, r.OK()
}

func writeEntry(w *wire.Writer, e history.Entry) {
	WriteVersion(w, (e.Version-e.Parent)%e.Version) // a small number, and 0 for no parent
	w.Fixed(uint64(e.Mark), 8)
}

func readEntry(r *wire.Reader, version item.Version) history.Entry {
	e := history.Entry{Version: version}
	if below := item.Version(r.Uint(uint64(version))); below != 0 {
		e.Parent = version - below
	}
	e.Mark = item.Mark(r.Fixed(8))
	return e
}

func (l *Lists) AddCommit(c *item.Commit) { l.Add(c.Key(), history.EntryOf(c)) }

func (l *Lists) Add(key item.Key, e history.Entry) {
	list, added := l.Of[key].With(e)
	if at, listed := list.Search(e.Version); !added {
		if listed && e.Here && !list[at].Here { // its holder has been quicker to tell of it
			list[at].Here = true
			l.note(key, list[at])
		}
		return
	}
	l.Of[key], l.order = list, append(l.order, VersionID{key, e.Version})
	l.note(key, e)
	l.Gaps.close(VersionID{key, e.Version}, list)
	for l.count() > MaxEntries {
		switch {
		case len(l.spared) > 0 && (len(l.spared) > MaxEntries/2 || !l.mayBeRepeated(l.spared[0].Key)):
			l.dropLowest(l.spared[0].Key)
			l.spared = l.spared[1:]
		case l.mayBeRepeated(l.order[0].Key):
			l.spared, l.order = append(l.spared, l.order[0]), l.order[1:]
		default:
			l.dropLowest(l.order[0].Key)
			l.order = l.order[1:]
		}
	}
}

func (l *Lists) count() int { return len(l.order) + len(l.spared) }

// lowestNotedAt returns when an item's earliest write was listed.
func (l *Lists) lowestNotedAt(key item.Key) time.Duration {
	lowest := l.Of[key][0].Version
	_, _, at, _ := l.readNote(l.Store.Note(NoteName(listNotes, VersionID{key, lowest})), lowest)
	return at
}

// mayBeRepeated reports whether an item is an own one, and its earliest write less than a day old.
func (l *Lists) mayBeRepeated(key item.Key) bool {
	i, known := l.Store.Find(key)
	return known && l.Owns(i) && l.Now <= l.lowestNotedAt(key)+history.RepeatFor
}

// dropLowest forgets an item's earliest write. A list is fetched from the top down, so to drop
// the entry that came first would open a gap at the top, and it would be fetched for ever.
func (l *Lists) dropLowest(key item.Key) {
	if l.mayBeRepeated(key) {
		l.NoteCut(key, l.lowestNotedAt(key))
	}
	l.Store.SetNote(NoteName(listNotes, VersionID{key, l.Of[key][0].Version}), nil)
	l.trimmed[key] = true
	if l.Of[key] = l.Of[key][1:]; len(l.Of[key]) == 0 {
		delete(l.Of, key)
	}
}

func (l *Lists) note(key item.Key, e history.Entry) {
	var w wire.Writer
	l.added++
	w.Uint(l.added)
	writeEntry(&w, e)
	WriteFlag(&w, e.Here)
	w.Int(int64(l.Now/time.Second) + 1)
	l.Store.SetNote(NoteName(listNotes, VersionID{key, e.Version}), w)
}

// toFetch returns the newest of a version and its ancestors that has no entry, or 0. What there was no room for is not fetched again.
func (l *Lists) toFetch(id VersionID) item.Version {
	list := l.Of[id.Key]
	if missing := list.Gap(id.Version); !l.trimmed[id.Key] || len(list) == 0 || missing > list[0].Version {
		return missing
	}
	return 0
}

// NoteGap remembers that an own version or one of its ancestors has no entry, unless the limit on entries may explain that.
func (l *Lists) NoteGap(id VersionID) {
	if i, known := l.Store.Find(id.Key); known && l.Owns(i) {
		list := l.Of[id.Key]
		if missing := list.Gap(id.Version); l.count() < MaxEntries || len(list) > 0 && missing > list[0].Version {
			l.Gaps.open(VersionID{id.Key, missing}, l.Now)
		}
	}
}

// Fill lists a version and its ancestors, as far as a peer can tell them, and then calls then, unless that is nil.
func (l *Lists) Fill(peer item.DeviceID, id VersionID, then func()) {
	l.NoteGap(id)
	q := First(l.queries, func(q *query) bool { return q.peer == peer })
	if l.toFetch(id) == 0 || q != nil && (len(q.wanted) >= maxGaps || then == nil && slices.ContainsFunc(q.wanted, func(g lineage) bool { return g.VersionID == id })) {
		lineage{then: then}.end()
		return
	}
	if q == nil {
		q = &query{peer: peer, sendAt: l.Now, retries: listRetries}
		l.queries = append(l.queries, q)
	}
	q.wanted = append(q.wanted, lineage{id, then})
	l.WakeBy(q.sendAt)
}

func (g lineage) end() {
	if g.then != nil {
		g.then()
	}
}

func (l *Lists) step() {
	for _, q := range l.queries {
		if l.Now >= q.sendAt && (len(q.wanted) == 0 || q.retries == 0) {
			l.queries = Without(l.queries, q)
			for _, g := range q.wanted {
				l.noteOwed(q.peer, g.VersionID)
				g.end()
			}
			continue
		}
		if l.Now >= q.sendAt {
			l.ask(q)
		}
		l.WakeBy(q.sendAt)
	}
}

func (l *Lists) noteOwed(peer item.DeviceID, id VersionID) {
	i, known := l.Store.Find(id.Key)
	noted := slices.ContainsFunc(l.owed, func(o owedList) bool { return o.VersionID == id && o.peer == peer })
	if known && l.Owns(i) && peer != Anyone && !noted && len(l.owed) < maxGaps {
		l.owed = append(l.owed, owedList{id, peer, l.Now + listRest})
	}
}

func (l *Lists) review() {
	l.Gaps.age()
	l.ageCuts()
	l.owed = slices.DeleteFunc(l.owed, func(o owedList) bool {
		last, _, _, heard := l.Host.Word(o.peer)
		due := l.Now >= o.askAt && heard && l.Now < last+listRest
		if due {
			l.Fill(o.peer, o.VersionID, nil)
		}
		return due
	})
}

// ask names, for each gap, the missing entry and the next lower one that is here.
func (l *Lists) ask(q *query) {
	if q.asked == nil {
		q.token = l.NewToken()
		for _, g := range q.wanted[:min(len(q.wanted), gapsPerMessage)] {
			q.asked = append(q.asked, VersionID{g.Key, l.Of[g.Key].Gap(g.Version)})
		}
	}
	w := Message(OpAskList, q.peer, q.token)
	for _, missing := range q.asked {
		var known item.Version
		if at, _ := l.Of[missing.Key].Search(missing.Version); at > 0 {
			known = l.Of[missing.Key][at-1].Version
		}
		missing.Write(&w)
		WriteVersion(&w, known)
	}
	// A poor link may be worse than a way round.
	l.Send(q.peer, w, q.peer != Anyone && (l.Peer(q.peer).Quality < usableLink || q.retries <= listRetries/2))
	q.sendAt = l.After(listRetry << ((listRetries - q.retries) / 4))
	q.retries--
}

// hearAsk answers as many of the gaps as one message has room for.
func (l *Lists) hearAsk(m *Heard) {
	w, told := Message(OpList, m.From, m.Token), 0
	for room := maxRoutedBytes - len(w); m.More() && room >= 2*entryBytes; room = maxRoutedBytes - len(w) {
		missing, known := readVersionID(&m.Reader), ReadVersion(&m.Reader)
		list := l.Of[missing.Key]
		from, _ := list.Search(known + 1)
		to, _ := list.Search(missing.Version + 1)
		from = min(max(from, to-(room/entryBytes-1)), to)
		w.Uint(uint64(to - from))
		for _, e := range list[from:to] {
			WriteVersion(&w, missing.Version-e.Version)
			writeEntry(&w, e)
		}
		var last item.Version
		if to < len(list) {
			last = list[len(list)-1].Version
		}
		WriteVersion(&w, last) // or the asker could take the list for whole before it has the news of later writes
		told += to - from
	}
	if m.OK() && (told > 0 || m.To != Anyone) {
		m.reply(w)
	}
}

func (l *Lists) hearList(m *Heard) {
	q := First(l.queries, func(q *query) bool { return q.token == m.Token && q.asked != nil })
	if q == nil {
		return
	}
	var open, ended []lineage
	answered := 0
	for ; m.More() && answered < len(q.asked); answered++ {
		g, missing := q.wanted[answered], q.asked[answered]
		for range m.Uint(maxRoutedBytes) {
			if e := readEntry(&m.Reader, missing.Version-item.Version(m.Uint(uint64(missing.Version)))); m.OK() {
				l.Add(g.Key, e)
			}
		}
		if last := ReadVersion(&m.Reader); m.OK() && last > l.Highest(g.Key) {
			l.NoteGap(VersionID{g.Key, last})
		}
		l.OnFilled(g.Key)
		if next := l.toFetch(g.VersionID); next != 0 && next != missing.Version {
			open = append(open, g)
		} else {
			ended = append(ended, g)
		}
	}
	q.wanted, q.asked, q.sendAt, q.retries = slices.Concat(q.wanted[answered:], open), nil, l.Now, listRetries
	for _, g := range ended {
		g.end()
	}
}
