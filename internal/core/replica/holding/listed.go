package holding

import (
	"cmp"
	"fmt"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// The commits of formats 1 to 3 leave out the writes that they replaced. Their owners and backups kept those in lists,
// which an owner that has lost its disk asks about here.

// ListNotes is the prefix of those lists' entries.
const ListNotes = "list/"

// inquiry is an item's write that this device has last asked about.
type inquiry struct {
	mark    item.Mark
	savedAs item.Version // 0 until a holder has found it
}

// ListEntry returns the write that made a version, and the version that it replaced or 0.
func (s *Shelf) ListEntry(id VersionID) (mark item.Mark, parent item.Version, ok bool) {
	entry := wire.NewReader(s.Store.Note(NoteName(ListNotes, id)))
	entry.Uint(1 << 62) // its count
	down, mark := item.Version(entry.Uint(uint64(id.Version))), item.Mark(entry.Fixed(8))
	return mark, id.Version - cmp.Or(down, id.Version), entry.OK()
}

// AskListed asks a holder, or Anyone, whether its list has a write.
func (s *Shelf) AskListed(key item.Key, mark item.Mark, holder item.DeviceID) {
	if s.inquiries[key].mark != mark {
		SetBounded(s.inquiries, key, inquiry{mark: mark})
	}
	w := Message(opAskListed, holder, uint64(mark))
	VersionID{Key: key}.Write(&w)
	s.Send(holder, w, holder != Anyone && s.Peer(holder).Quality < GoodLink)
}

func (s *Shelf) hearAskListed(m *Heard) {
	found := VersionID{Key: readVersionID(&m.Reader).Key}
	for name := range s.Store.Notes(fmt.Sprintf("%s%x/", ListNotes, found.Key)) {
		id, _ := ParseNoteName(ListNotes, name)
		if mark, _, ok := s.ListEntry(id); ok && mark == item.Mark(m.Token) {
			found.Version = max(found.Version, id.Version)
		}
	}
	if m.OK() && found.Version != 0 {
		w := Message(opListed, m.From, m.Token)
		found.Write(&w)
		m.reply(w)
	}
}

func (s *Shelf) hearListed(m *Heard) {
	id := readVersionID(&m.Reader)
	if asked, open := s.inquiries[id.Key]; m.OK() && open && asked == (inquiry{mark: item.Mark(m.Token)}) {
		s.inquiries[id.Key] = inquiry{asked.mark, id.Version}
		if i, known := s.Store.Find(id.Key); known {
			s.owner.Reconsider(i)
		}
	}
}

// ListedBelow returns another write that a holder has said was saved below a commit, if there is one.
func (s *Shelf) ListedBelow(c *item.Commit) (item.Mark, bool) {
	q := s.inquiries[c.Key()]
	return q.mark, q.savedAs != 0 && q.savedAs < c.Version && q.mark != c.Mark
}
