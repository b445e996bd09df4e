package custody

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
	// maxEntries is how many writes a device remembers, of its own items and those that it backs up. The oldest goes first.
	maxEntries = 65_536

	gapsPerMessage = 32
	// An entry, or the count before an item's entries, takes at most this much of a message.
	entryBytes = 8 + 8 + 8

	listRetry, listRetries = 250 * time.Millisecond, 8
	// An own item's gap that a holder has left unanswered is asked for again this often, while there is word of that holder.
	listRest = 15 * time.Second
	maxGaps  = 4096
)

// lists keeps each item's writes, and fills the gaps in them from other devices.
type lists struct {
	*device
	of       map[item.Key]history.List
	order    []versionID       // oldest first
	spared   []versionID       // own ones whose turn to go has come too early
	added    uint64            // entries so far, on this disk
	trimmed  map[item.Key]bool // items whose earliest entries this run has dropped
	queries  []*query
	owed     []owedList
	gaps     gaps
	cutsDue  time.Duration
	onFilled func(item.Key)
}

// owedList is a gap of an own item that a silent holder may be alone in being able to fill.
type owedList struct {
	versionID
	peer  item.DeviceID
	askAt time.Duration
}

// query asks one device, or anyone in reach, for entries.
type query struct {
	peer    item.DeviceID
	wanted  []lineage
	asked   []versionID // in the last message: the missing entry of each of the first wanted
	token   uint64
	sendAt  time.Duration
	retries int
}

// lineage is a version whose ancestors are to be listed.
type lineage struct {
	versionID
	then func() // may be nil
}

func newLists(d *device) *lists {
	l := &lists{device: d, of: map[item.Key]history.List{}, trimmed: map[item.Key]bool{}, gaps: loadGaps(d)}
	numbers := map[versionID]uint64{}
	for note, value := range d.store.Notes(listNotes) {
		id, ok := parseNoteName(listNotes, note)
		if number, e, _, whole := l.readNote(value, id.version); ok && whole {
			l.of[id.key], _ = l.of[id.key].With(e)
			l.order, numbers[id], l.added = append(l.order, id), number, max(l.added, number)
		}
	}
	slices.SortStableFunc(l.order, func(a, b versionID) int { return cmp.Compare(numbers[a], numbers[b]) })
	return l
}

// readNote also returns when the entry was noted. An earlier release did not say, so its entries count as old.
func (l *lists) readNote(note []byte, version item.Version) (number uint64, e history.Entry, at time.Duration, ok bool) {
	r := wire.NewReader(note)
	number, e, at = r.Uint(1<<62), readEntry(&r, version), wire.LongAgo
	if e.Here = r.More() && readFlag(&r); r.More() {
		at = min(time.Duration(r.Int())*time.Second, l.now)
	}
	return number, e, at, r.OK()
}

func writeEntry(w *wire.Writer, e history.Entry) {
	writeVersion(w, (e.Version-e.Parent)%e.Version) // a small number, and 0 for no parent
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

func (l *lists) addCommit(c *item.Commit) { l.add(c.Key(), history.EntryOf(c)) }

func (l *lists) add(key item.Key, e history.Entry) {
	list, added := l.of[key].With(e)
	if at, listed := list.Search(e.Version); !added {
		if listed && e.Here && !list[at].Here { // its holder has been quicker to tell of it
			list[at].Here = true
			l.note(key, list[at])
		}
		return
	}
	l.of[key], l.order = list, append(l.order, versionID{key, e.Version})
	l.note(key, e)
	l.gaps.close(versionID{key, e.Version}, list)
	for l.count() > maxEntries {
		switch {
		case len(l.spared) > 0 && (len(l.spared) > maxEntries/2 || !l.mayBeRepeated(l.spared[0].key)):
			l.dropLowest(l.spared[0].key)
			l.spared = l.spared[1:]
		case l.mayBeRepeated(l.order[0].key):
			l.spared, l.order = append(l.spared, l.order[0]), l.order[1:]
		default:
			l.dropLowest(l.order[0].key)
			l.order = l.order[1:]
		}
	}
}

func (l *lists) count() int { return len(l.order) + len(l.spared) }

// lowestNotedAt returns when an item's earliest write was listed.
func (l *lists) lowestNotedAt(key item.Key) time.Duration {
	lowest := l.of[key][0].Version
	_, _, at, _ := l.readNote(l.store.Note(noteName(listNotes, versionID{key, lowest})), lowest)
	return at
}

// mayBeRepeated reports whether an item is an own one, and its earliest write less than a day old.
func (l *lists) mayBeRepeated(key item.Key) bool {
	i, known := l.store.Find(key)
	return known && l.owns(i) && l.now <= l.lowestNotedAt(key)+history.RepeatFor
}

// dropLowest forgets an item's earliest write. A list is fetched from the top down, so to drop
// the entry that came first would open a gap at the top, and it would be fetched for ever.
func (l *lists) dropLowest(key item.Key) {
	if l.mayBeRepeated(key) {
		l.noteCut(key, l.lowestNotedAt(key))
	}
	l.store.SetNote(noteName(listNotes, versionID{key, l.of[key][0].Version}), nil)
	l.trimmed[key] = true
	if l.of[key] = l.of[key][1:]; len(l.of[key]) == 0 {
		delete(l.of, key)
	}
}

func (l *lists) note(key item.Key, e history.Entry) {
	var w wire.Writer
	l.added++
	w.Uint(l.added)
	writeEntry(&w, e)
	writeFlag(&w, e.Here)
	w.Int(int64(l.now/time.Second) + 1)
	l.store.SetNote(noteName(listNotes, versionID{key, e.Version}), w)
}

// toFetch returns the newest of a version and its ancestors that has no entry, or 0. What there was no room for is not fetched again.
func (l *lists) toFetch(id versionID) item.Version {
	list := l.of[id.key]
	if missing := list.Gap(id.version); !l.trimmed[id.key] || len(list) == 0 || missing > list[0].Version {
		return missing
	}
	return 0
}

// noteGap remembers that an own version or one of its ancestors has no entry, unless the limit on entries may explain that.
func (l *lists) noteGap(id versionID) {
	if i, known := l.store.Find(id.key); known && l.owns(i) {
		list := l.of[id.key]
		if missing := list.Gap(id.version); l.count() < maxEntries || len(list) > 0 && missing > list[0].Version {
			l.gaps.open(versionID{id.key, missing}, l.now)
		}
	}
}

// fill lists a version and its ancestors, as far as a peer can tell them, and then calls then, unless that is nil.
func (l *lists) fill(peer item.DeviceID, id versionID, then func()) {
	l.noteGap(id)
	q := first(l.queries, func(q *query) bool { return q.peer == peer })
	if l.toFetch(id) == 0 || q != nil && (len(q.wanted) >= maxGaps || then == nil && slices.ContainsFunc(q.wanted, func(g lineage) bool { return g.versionID == id })) {
		lineage{then: then}.end()
		return
	}
	if q == nil {
		q = &query{peer: peer, sendAt: l.now, retries: listRetries}
		l.queries = append(l.queries, q)
	}
	q.wanted = append(q.wanted, lineage{id, then})
	l.wakeBy(q.sendAt)
}

func (g lineage) end() {
	if g.then != nil {
		g.then()
	}
}

func (l *lists) step() {
	for _, q := range l.queries {
		if l.now >= q.sendAt && (len(q.wanted) == 0 || q.retries == 0) {
			l.queries = without(l.queries, q)
			for _, g := range q.wanted {
				l.noteOwed(q.peer, g.versionID)
				g.end()
			}
			continue
		}
		if l.now >= q.sendAt {
			l.ask(q)
		}
		l.wakeBy(q.sendAt)
	}
}

func (l *lists) noteOwed(peer item.DeviceID, id versionID) {
	i, known := l.store.Find(id.key)
	noted := slices.ContainsFunc(l.owed, func(o owedList) bool { return o.versionID == id && o.peer == peer })
	if known && l.owns(i) && peer != anyone && !noted && len(l.owed) < maxGaps {
		l.owed = append(l.owed, owedList{id, peer, l.now + listRest})
	}
}

func (l *lists) review() {
	l.gaps.age()
	l.ageCuts()
	l.owed = slices.DeleteFunc(l.owed, func(o owedList) bool {
		last, _, _, heard := l.host.Word(o.peer)
		due := l.now >= o.askAt && heard && l.now < last+listRest
		if due {
			l.fill(o.peer, o.versionID, nil)
		}
		return due
	})
}

// ask names, for each gap, the missing entry and the next lower one that is here.
func (l *lists) ask(q *query) {
	if q.asked == nil {
		q.token = l.newToken()
		for _, g := range q.wanted[:min(len(q.wanted), gapsPerMessage)] {
			q.asked = append(q.asked, versionID{g.key, l.of[g.key].Gap(g.version)})
		}
	}
	w := message(opAskList, q.peer, q.token)
	for _, missing := range q.asked {
		var known item.Version
		if at, _ := l.of[missing.key].Search(missing.version); at > 0 {
			known = l.of[missing.key][at-1].Version
		}
		missing.write(&w)
		writeVersion(&w, known)
	}
	// A poor link may be worse than a way round.
	l.send(q.peer, w, q.peer != anyone && (l.peer(q.peer).Quality < usableLink || q.retries <= listRetries/2))
	q.sendAt = l.after(listRetry << ((listRetries - q.retries) / 4))
	q.retries--
}

// hearAsk answers as many of the gaps as one message has room for.
func (l *lists) hearAsk(m *heard) {
	w, told := message(opList, m.from, m.token), 0
	for room := maxRoutedBytes - len(w); m.More() && room >= 2*entryBytes; room = maxRoutedBytes - len(w) {
		missing, known := readVersionID(&m.Reader), readVersion(&m.Reader)
		list := l.of[missing.key]
		from, _ := list.Search(known + 1)
		to, _ := list.Search(missing.version + 1)
		from = min(max(from, to-(room/entryBytes-1)), to)
		w.Uint(uint64(to - from))
		for _, e := range list[from:to] {
			writeVersion(&w, missing.version-e.Version)
			writeEntry(&w, e)
		}
		var last item.Version
		if to < len(list) {
			last = list[len(list)-1].Version
		}
		writeVersion(&w, last) // or the asker could take the list for whole before it has the news of later writes
		told += to - from
	}
	if m.OK() && (told > 0 || m.to != anyone) {
		m.reply(w)
	}
}

func (l *lists) hearList(m *heard) {
	q := first(l.queries, func(q *query) bool { return q.token == m.token && q.asked != nil })
	if q == nil {
		return
	}
	var open, ended []lineage
	answered := 0
	for ; m.More() && answered < len(q.asked); answered++ {
		g, missing := q.wanted[answered], q.asked[answered]
		for range m.Uint(maxRoutedBytes) {
			if e := readEntry(&m.Reader, missing.version-item.Version(m.Uint(uint64(missing.version)))); m.OK() {
				l.add(g.key, e)
			}
		}
		if last := readVersion(&m.Reader); m.OK() && last > l.highest(g.key) {
			l.noteGap(versionID{g.key, last})
		}
		l.onFilled(g.key)
		if next := l.toFetch(g.versionID); next != 0 && next != missing.version {
			open = append(open, g)
		} else {
			ended = append(ended, g)
		}
	}
	q.wanted, q.asked, q.sendAt, q.retries = slices.Concat(q.wanted[answered:], open), nil, l.now, listRetries
	for _, g := range ended {
		g.end()
	}
}
