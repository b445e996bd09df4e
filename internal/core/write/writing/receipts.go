package writing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	receiptNotes = "write/"
	// maxReceipts is how many idempotency keys a device remembers, beside those that it still needs. The oldest goes first.
	maxReceipts = 16_384

	aboveAnyVersion = 1 << 63 // in a mark, since a commit of format 1 goes by its number
)

// keyHash stands for an idempotency key.
type keyHash [8]byte

// ending is how a write has left its item's queue.
type ending byte

const (
	open      ending = iota // it has not, or a repeat may bring it back
	saved                   // as its receipt's version
	refused                 // from the outbox, for its condition
	takenBack               // by a person, or by a deletion
	emptied                 // it is a deletion that found only queued writes, and made no version
	found                   // it has turned out to be the tip
)

// receipt is what this disk knows of the write under one key.
type receipt struct {
	name          keyHash
	at            time.Duration // when it was first noted
	request       uint64        // tells it from another write under the key; 0 until it has come whole
	version, over item.Version  // the last that was signed for it, or 0, and the item's highest until then
	created       bool          // the item did not exist until then
	ending        ending

	// An earlier release noted none of these.
	key        item.Key
	ticket     order.Ticket
	about      keyHash        // the queued write that it follows up, if any
	cancels    bool           // it is a deletion that has dropped queued writes
	undoesSent bool           // one of those may have left the device
	isEdit     bool           // it is known to be no deletion
	sawOver    bool           // it was signed as the successor of over
	follows    bool           // it is a follow-up to an item that the device knew at its first try
	followed   item.Version   // as this version
	labels     Labels         // as it was signed
	hasBase    bool           // it is no plain overwrite
	base       item.Version   // that its client has named
	missed     bool           // it was signed beside over, which it had not named, or was queued behind such a write
	joinedAt   uint64         // the Seq of the last later write that was the tip before this one came into the queue, or 0. The disk notes only whether there was one
	settles    []item.Version // the conflicts that the owner knew of when it met the write as new

	lastBefore order.Ticket // what its ticket was drawn above. It is not noted on the disk
	noting     store.Ticket // the flush of that ticket, in this run
	wasTip     bool         // Tip has given its number in this run
	counted    bool         // in receipts.tickets. Nor are these
}

// receipts are durable. The maps may lack those of earlier releases.
type receipts struct {
	store     *store.Store
	limit     int // of recent
	isNeeded  func(*receipt) bool
	recent    []*receipt // oldest first
	kept      []*receipt // older ones, which were needed when they were last looked at
	byName    map[keyHash]*receipt
	byMark    map[item.Mark]*receipt
	byVersion map[holding.VersionID]*receipt
	emptied   map[item.Key]*receipt     // the latest with that ending
	last      map[item.Key]order.Ticket // as order.Admit takes it
	tickets   map[item.Key]int          // how many receipts have had one
}

func hash(parts ...[]byte) (sum [8]byte) {
	h := sha256.New()
	for _, part := range parts {
		h.Write(part)
	}
	return [8]byte(h.Sum(nil))
}

func hashKey(idempotencyKey string) keyHash { return hash([]byte(idempotencyKey)) }

// identity tells one of an item's requests from another under the same key. A preview makes no difference.
func identity(key item.Key, deletes bool, body []byte, list item.List) uint64 {
	body = body[:len(body)-len(list.Preview)]
	var head wire.Writer
	head.Fixed(uint64(key), 8)
	holding.WriteFlag(&head, deletes)
	sum := hash(head, body)
	return binary.BigEndian.Uint64(sum[:])
}

// markOf names a write by its key and its request together, so that another under the same key is not taken for its repeat.
func markOf(name keyHash, request uint64) item.Mark {
	sum := hash(binary.BigEndian.AppendUint64(name[:], request))
	return item.Mark(binary.BigEndian.Uint64(sum[:]) | aboveAnyVersion)
}

func (r *receipt) mark() item.Mark { return markOf(r.name, r.request) }

// mayHaveLeft reports whether this disk has signed the write, or one that is gone may have.
func (r *receipt) mayHaveLeft() bool { return r.version != 0 || !r.ticket.IsNewIn(r.ticket.Run) }

func loadReceipts(s *store.Store, limit int, isNeeded func(*receipt) bool) *receipts {
	rs := &receipts{
		store: s, limit: limit, isNeeded: isNeeded, tickets: map[item.Key]int{}, byName: map[keyHash]*receipt{}, byMark: map[item.Mark]*receipt{}, byVersion: map[holding.VersionID]*receipt{},
		emptied: map[item.Key]*receipt{}, last: map[item.Key]order.Ticket{},
	}
	var all []*receipt
	for name, note := range s.Notes(receiptNotes) {
		r := &receipt{}
		if sum, err := hex.DecodeString(name[len(receiptNotes):]); err == nil && copy(r.name[:], sum) == len(r.name) && r.decode(note) {
			all = append(all, r)
		}
	}
	slices.SortStableFunc(all, func(a, b *receipt) int { return cmp.Compare(a.at, b.at) })
	for _, r := range all {
		rs.index(r)
	}
	older := max(len(all)-limit, 0)
	rs.kept, rs.recent = all[:older:older], all[older:]
	return rs
}

// Noted returns what a store's receipt for a key has, or zeros. It lets a check read a disk without its node.
func Noted(s *store.Store, idempotencyKey string) (_ order.Ticket, signed item.Version) {
	r := receipt{name: hashKey(idempotencyKey)}
	if !r.decode(s.Note(r.noteName())) {
		return order.Ticket{}, 0
	}
	return r.ticket, r.version
}

func (rs *receipts) index(r *receipt) {
	if rs.byName[r.name] = r; r.ticket.Seq == 0 {
		return
	}
	if !r.counted {
		rs.tickets[r.key], r.counted = rs.tickets[r.key]+1, true
	}
	if r.request != 0 {
		rs.byMark[r.mark()] = r
	}
	if r.version != 0 {
		rs.byVersion[r.signed()] = r
	}
	if r.ending == emptied {
		rs.emptied[r.key] = r
	}
	last := rs.last[r.key]
	if r.ticket.Ceiling() > last.Ceiling() {
		last.From = r.ticket.From
	}
	if r.ticket.Seq > last.Seq {
		last.Seq, last.Run = r.ticket.Seq, r.ticket.Run
	}
	rs.last[r.key] = last
}

func (r *receipt) signed() holding.VersionID {
	return holding.VersionID{Key: r.key, Version: r.version}
}

// put notes a new or changed receipt, in the place of any other under its key.
func (rs *receipts) put(r *receipt) {
	if r.name == (keyHash{}) {
		return
	}
	if old := rs.byName[r.name]; old != r {
		if old != nil {
			rs.kept, rs.recent = holding.Without(rs.kept, old), holding.Without(rs.recent, old)
			rs.forget(old)
		}
		rs.recent = append(rs.recent, r)
	}
	rs.index(r)
	rs.store.SetNote(r.noteName(), r.encode())
	if len(rs.recent) > rs.limit {
		rs.makeRoom()
	}
}

// sign notes the version of a write. It is 0 once that has been taken back unseen.
func (rs *receipts) sign(r *receipt, version item.Version) {
	delete(rs.byVersion, r.signed())
	r.version = version
	rs.put(r)
}

// withdrawTicket lets a write draw its ticket anew in the same run. Unless another has followed, it gets the same numbers
// to draw from: above its own it would run ahead of the clock, and outrank what its owner writes just after losing its disk.
func (rs *receipts) withdrawTicket(r *receipt) {
	if rs.last[r.key].Seq == r.ticket.Seq {
		rs.last[r.key] = r.lastBefore
	}
	r.ticket = order.Ticket{}
}

// makeRoom forgets the oldest receipt, or keeps it while it is needed. Two of those are looked at anew, so that they cannot pile up.
func (rs *receipts) makeRoom() {
	again := min(len(rs.kept), 2)
	due := append(slices.Clone(rs.kept[:again]), rs.recent[0])
	rs.kept, rs.recent = rs.kept[again:], rs.recent[1:]
	for _, r := range due {
		if rs.isNeeded(r) {
			rs.kept = append(rs.kept, r)
		} else {
			rs.forget(r)
		}
	}
}

// forget is for a receipt that has left its list.
func (rs *receipts) forget(r *receipt) {
	delete(rs.byName, r.name)
	delete(rs.byMark, r.mark())
	delete(rs.byVersion, r.signed())
	if rs.emptied[r.key] == r {
		delete(rs.emptied, r.key)
	}
	if r.counted {
		if rs.tickets[r.key]--; rs.tickets[r.key] == 0 { // only then may the item's count begin anew
			delete(rs.tickets, r.key)
			delete(rs.last, r.key)
		}
	}
	r.counted = false
	rs.store.SetNote(r.noteName(), nil)
}

// first returns a receipt that suits, or nil.
func (rs *receipts) first(suits func(*receipt) bool) *receipt {
	return cmp.Or(holding.First(rs.kept, suits), holding.First(rs.recent, suits))
}

func (rs *receipts) hasSaved(key item.Key, suits func(*receipt) bool) bool {
	return rs.first(func(r *receipt) bool { return r.key == key && r.ending == saved && suits(r) }) != nil
}

// wasWrittenOver reports whether this disk has signed a commit, and has saved a successor of it.
func (rs *receipts) wasWrittenOver(c *item.Commit) bool {
	own := rs.byMark[c.Mark]
	return own != nil && own.version == c.Version && rs.hasSaved(own.key, func(r *receipt) bool { return r.over == c.Version && r.sawOver })
}

func (r *receipt) noteName() string { return receiptNotes + hex.EncodeToString(r.name[:]) }

func (r *receipt) times() []*time.Duration {
	return []*time.Duration{&r.ticket.Run.Began, &r.ticket.Earliest, &r.ticket.Sent, &r.ticket.Latest}
}

// flags has new ones in the places of those that are no longer used.
func (r *receipt) flags() []*bool {
	return []*bool{&r.ticket.Restore, &r.ticket.Unset, &r.cancels, &r.undoesSent, new(bool), new(bool)}
}

const joinedLateBit = 1 << 7

// laterFlags share one byte with that.
func (r *receipt) laterFlags() []*bool {
	return []*bool{&r.missed, new(bool), new(bool), &r.sawOver, new(bool), &r.follows, &r.isEdit}
}

func (r *receipt) encode() (w wire.Writer) {
	w.Int(int64(r.at))
	w.Fixed(r.request, 8)
	holding.WriteVersion(&w, r.version)
	holding.WriteVersion(&w, r.over)
	holding.WriteFlag(&w, r.created)
	w.Byte(byte(r.ending))

	w.Fixed(uint64(r.key), 8)
	w.Fixed(uint64(r.ticket.Run.ID), 4)
	w.Uint(r.ticket.Seq)
	w.Byte(byte(r.ticket.Kind))
	holding.WriteVersion(&w, min(r.ticket.Base, item.MaxVersion))
	holding.WriteVersion(&w, min(r.ticket.From, item.MaxVersion))
	w.Int(r.ticket.Run.Off)
	for _, t := range r.times() {
		w.Int(int64(*t - r.at))
	}
	for _, flag := range r.flags() {
		holding.WriteFlag(&w, *flag)
	}
	w.Raw(r.about[:])
	w.Uint(r.ticket.Connection)
	var bits byte
	if r.joinedAt != 0 {
		bits = joinedLateBit
	}
	for n, flag := range r.laterFlags() {
		if *flag {
			bits |= 1 << n
		}
	}
	w.Byte(bits)
	if r.labels.write(&w); r.follows {
		holding.WriteVersion(&w, r.followed)
	}
	for _, version := range r.settles {
		holding.WriteVersion(&w, version)
	}
	if r.hasBase {
		holding.WriteVersion(&w, 0) // which ends that list
		holding.WriteVersion(&w, min(r.base, item.MaxVersion))
	}
	return w
}

func (r *receipt) decode(note []byte) (ok bool) {
	in := wire.NewReader(note)
	r.at, r.request, r.version, r.over = time.Duration(in.Int()), in.Fixed(8), holding.ReadVersion(&in), holding.ReadVersion(&in)
	if r.created, r.ending = holding.ReadFlag(&in), ending(in.Byte()); !in.More() {
		return in.OK()
	}
	r.key, r.ticket.Run.ID, r.ticket.Seq, r.ticket.Kind = item.Key(in.Fixed(8)), uint32(in.Fixed(4)), in.Uint(1<<62), order.Kind(in.Byte())
	r.ticket.Base, r.ticket.From, r.ticket.Run.Off = holding.ReadVersion(&in), holding.ReadVersion(&in), in.Int()
	for _, t := range r.times() {
		*t = r.at + time.Duration(in.Int())
	}
	for _, flag := range r.flags() {
		*flag = holding.ReadFlag(&in)
	}
	if copy(r.about[:], in.Raw(len(r.about))); in.More() { // format 4 ended here
		r.ticket.Connection = in.Uint(math.MaxUint64)
		bits := in.Byte()
		if bits&joinedLateBit != 0 {
			r.joinedAt = math.MaxUint64
		}
		for n, flag := range r.laterFlags() {
			*flag = bits>>n&1 != 0
		}
		if r.labels.read(&in); r.follows {
			r.followed = holding.ReadVersion(&in)
		}
	}
	for in.More() {
		if version := holding.ReadVersion(&in); version != 0 {
			r.settles = append(r.settles, version)
		} else {
			r.hasBase, r.base = true, holding.ReadVersion(&in)
		}
	}
	return in.OK()
}
