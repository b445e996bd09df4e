package holding

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	witnessNotes = "witness/"
	// maxWitnesses take about 1.5 MB of the log. The oldest goes first, and a version that only it follows then counts as displaced.
	maxWitnesses = 4096
)

// witnesses are commits that have outlasted their bodies. A commit names only its last few lines and writes, so whoever
// pins an item keeps one for each stretch of them, which shows under the owner's signature that those were replaced.
type witnesses struct {
	store    *store.Store
	revoked  history.Revoked
	limit    int
	of       map[item.Key][]*item.Commit
	all      []*item.Commit // oldest first
	sought   []*chain
	answered map[question]bool
}

type question struct {
	mark   item.Mark
	holder item.DeviceID
}

func loadWitnesses(s *store.Store, revoked history.Revoked, limit int) *witnesses {
	ws := &witnesses{store: s, revoked: revoked, limit: limit, of: map[item.Key][]*item.Commit{}, answered: map[question]bool{}}
	for _, note := range s.Notes(witnessNotes) {
		if c, _, err := item.ParseHead(note); err == nil {
			ws.all = append(ws.all, c)
		}
	}
	slices.SortStableFunc(ws.all, func(a, b *item.Commit) int { return cmp.Compare(a.Version, b.Version) })
	for _, c := range ws.all {
		ws.of[c.Key()] = append(ws.of[c.Key()], c)
	}
	return ws
}

func (ws *witnesses) over(key item.Key, old *item.Commit) *item.Commit {
	return First(ws.of[key], func(c *item.Commit) bool { return ws.spends(c, old) })
}

// spends is history.Outlives, but also for a write that has come back under a higher number.
func (ws *witnesses) spends(c, old *item.Commit) bool {
	return history.Outlives(c, old, ws.revoked) || history.Replaces(c, old, ws.revoked) && !ws.revoked(c)
}

// consider keeps a saved version's commit, if its successor may have no room for a line or a write that no witness names.
// Last was pinned until now, or is nil. A deletion also names the writes that it drops, which can push out some that only last names.
func (ws *witnesses) consider(s *item.Sealed, last *item.Commit) {
	if n := len(s.Passed); last != nil && n == item.MaxPassed && s.Passes(history.MarkOf(last)) && ws.link(s.Key(), item.Mark(s.Passed[n-1])) == nil {
		ws.keep(last)
	}
	if last != nil && ws.revoked(last) && !ws.revoked(&s.Commit) { // which names none of the writes before it
		ws.keep(last)
		ws.keep(CommitOf(s)) // the only one that shows which very version was written over
	}
	var oldest []*item.Commit
	if n := len(s.Ancestry); n == item.MaxAncestors {
		oldest = append(oldest, &item.Commit{Line: s.Ancestry[n-1].Line, Version: s.Ancestry[n-1].Last})
	}
	if n := len(s.Passed); n == item.MaxPassed {
		oldest = append(oldest, &item.Commit{Version: item.MaxVersion, Mark: item.Mark(s.Passed[n-1])})
	}
	firstLink := len(s.Passed) == item.MaxPassed-1 // it shows that there were no earlier writes
	if firstLink || slices.ContainsFunc(oldest, func(old *item.Commit) bool { return ws.over(s.Key(), old) == nil }) {
		ws.keep(CommitOf(s))
	}
}

func (ws *witnesses) keep(c *item.Commit) {
	if slices.ContainsFunc(ws.of[c.Key()], func(kept *item.Commit) bool { return kept.Version == c.Version }) {
		return
	}
	ws.all, ws.of[c.Key()] = append(ws.all, c), append(ws.of[c.Key()], c)
	ws.note(c, c.Append(nil))
	if gone := ws.all[0]; len(ws.all) > ws.limit {
		ws.all, ws.of[gone.Key()] = ws.all[1:], Without(ws.of[gone.Key()], gone)
		ws.note(gone, nil)
	}
}

func (ws *witnesses) note(c *item.Commit, head []byte) {
	ws.store.SetNote(NoteName(witnessNotes, VersionID{c.Key(), c.Version}), head)
}

// Witness returns a commit that this device has pinned, now or earlier, and that outlives an old one. It is nil if there is none.
func (s *Shelf) Witness(key item.Key, old *item.Commit) *item.Commit {
	if held := s.HeldOf(key); held.Role == store.Pinned && held.Version > old.Version {
		if c := s.Commit(held); c != nil && history.Outlives(c, old, s.Host.Flags) {
			return c
		}
	}
	return s.witnesses.over(key, old)
}

// ReplacedBy returns a commit here which shows that a write has been saved or dropped, and another has taken its place, or nil.
func (s *Shelf) ReplacedBy(key item.Key, mark item.Mark) *item.Commit {
	if held := s.HeldOf(key); held.Version != 0 && s.Commit(held) != nil && s.Commit(held).Passes(mark) {
		return s.Commit(held)
	}
	return First(s.witnesses.of[key], func(c *item.Commit) bool { return c.Passes(mark) })
}

// Replaced reports whether there is one.
func (s *Shelf) Replaced(key item.Key, mark item.Mark) bool { return s.ReplacedBy(key, mark) != nil }

// AskAbout asks the neighbours, and a holder that may be 0, for a witness that names a write.
func (s *Shelf) AskAbout(key item.Key, mark item.Mark, holder item.DeviceID) {
	for _, to := range slices.Compact([]item.DeviceID{Anyone, holder}) {
		w := Message(opAskWitness, to, uint64(mark))
		writeQuestion(&w, key, &item.Commit{Mark: mark})
		s.Send(to, w, to != Anyone && s.Peer(to).Quality < GoodLink)
	}
}

// Answered reports whether that holder has done so.
func (s *Shelf) Answered(mark item.Mark, holder item.DeviceID) bool {
	return s.witnesses.answered[question{mark, holder}]
}

func writeQuestion(w *wire.Writer, key item.Key, old *item.Commit) {
	VersionID{key, old.Version}.Write(w)
	w.Fixed(uint64(old.Line), 4)
	w.Fixed(uint64(old.Mark), 8)
}

func (s *Shelf) hearAskWitness(m *Heard) {
	for range claimsPerMessage {
		id, line, mark := readVersionID(&m.Reader), uint32(m.Fixed(4)), item.Mark(m.Fixed(8))
		if !m.OK() {
			return
		}
		c := s.Witness(id.Key, &item.Commit{Version: id.Version, Line: line, Mark: mark})
		if id.Version == 0 {
			c = cmp.Or(s.witnesses.link(id.Key, mark), c)
		}
		if c != nil {
			m.reply(c.Append(Message(opWitness, m.From, m.Token)))
		} else if m.To != Anyone {
			m.reply(Message(opWitness, m.From, m.Token))
		}
	}
}

func (s *Shelf) hearWitness(m *Heard) {
	SetBounded(s.witnesses.answered, question{item.Mark(m.Token), m.From}, true)
	c := s.readCommit(&m.Reader)
	if c == nil || c.Version > s.Highest(c.Key()) { // it may never have been saved
		return
	}
	i, _ := s.Store.Find(c.Key())
	if s.Owns(i) || s.HeldOf(c.Key()).Role == store.Pinned {
		s.takeWitness(c)
	}
	s.heedWitness(i, c)
}

func (s *Shelf) heedWitness(i store.Index, c *item.Commit) {
	if s.Owns(i) {
		s.owner.Reconsider(i)
	}
	s.notePassed(i, c)
	for _, b := range s.Of(i) {
		if old := s.Commit(b); old != nil && s.isDisplaced(b) && s.witnesses.spends(c, old) {
			_ = s.Apply(b, history.Spent) // after a disk error it asks again
		}
	}
}
