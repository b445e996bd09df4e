package writing

import (
	"maps"
	"slices"
	"strconv"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// What folders of formats 1 to 3 know of the order of writes is turned into tickets here.

// Such a release noted the writes that it had met by their marks, and those that it had saved in holding.ListNotes.
const stampNotes = "sent/"

// dropOldNotes frees the log of what is no longer read. Those two stay for as long as their writes may be repeated.
func (wr *Writer) dropOldNotes() {
	prefixes := []string{"gap/", "cut/", "rulings/"}
	if r := wr.receipts.first(func(r *receipt) bool { return r.ticket.Run.ID != 0 }); r != nil && wr.Now > r.ticket.Latest+history.RepeatFor {
		prefixes = append(prefixes, stampNotes, holding.ListNotes)
	}
	for _, prefix := range prefixes {
		for _, name := range slices.Sorted(maps.Keys(maps.Collect(wr.Store.Notes(prefix)))) {
			wr.Store.SetNote(name, nil)
		}
	}
}

// metByEarlierRelease reports whether a write without a ticket has been signed or refused before, and what it was made over.
func (wr *Writer) metByEarlierRelease(r *receipt) (base item.Version, met bool) {
	if r.version != 0 {
		return r.over, true
	}
	for _, mark := range []item.Mark{r.mark(), markOf(r.name, uint64(r.key))} { // the second is of a request that was cut off
		stamp := wire.NewReader(wr.Store.Note(stampNotes + strconv.FormatUint(uint64(mark), 36)))
		for range 4 { // its run and times
			stamp.Int()
		}
		stamp.Byte()
		if base = holding.ReadVersion(&stamp); stamp.OK() {
			return base, true
		}
	}
	return 0, false
}

// inheritedTicket puts the writes that an earlier release has queued in their order, in a run of their own. Each
// was made over the version that the disk has, unless that is younger: both ages have come through the same starts.
func (wr *Writer) inheritedTicket(key item.Key, r Request) order.Ticket {
	last, tip := wr.receipts.last[key], wr.tip(key).Tip
	try := order.Try{Kind: order.Guessed, Base: r.SentOver, Arrived: wr.Now - r.Waited, Wall: wr.Wall.Add(-r.Waited - ageError), Random: wr.Rand.Uint64()}
	if r.First {
		try.Kind = order.First
	}
	if r.SentWall.Before(try.Wall) {
		try.Wall = r.SentWall
	}
	if ahead := wr.lastQueued(key); ahead != nil {
		try.Arrived = max(try.Arrived, ahead.ticket.Latest+1)
	}
	if tip.At <= try.Arrived && tip.Version == wr.HeldOf(key).Version {
		try.Base = max(try.Base, tip.Version)
	}
	for _, signed := range wr.queues[key] { // it has no ticket, and such a release took no other write behind a queued one
		if signed.sealed != nil && signed.ticket.Seq == 0 && signed.name != hashKey(r.IdempotencyKey) && (r.First || signed.timing.At <= try.Arrived) {
			try.Base = max(try.Base, signed.sealed.Version)
		}
	}
	return order.Admit(order.Run{Began: order.Unknown}, try, order.Tip{Version: try.Base}, last)
}

// passParents names in c the writes of its parents, and then those that an old list has below them.
func (wr *Writer) passParents(c *item.Commit, parents []*item.Commit) {
	const room = item.MaxPassed - 1 // a full commit would ask for a witness
	if len(parents) == 0 {
		return
	}
	var listed []item.Mark
	below := parents[len(parents)-1]
	for version := below.Parent; version != 0 && len(listed) <= room; {
		mark, parent, found := wr.shelf.ListEntry(holding.VersionID{Key: below.Key(), Version: version})
		if !found {
			break
		}
		listed, version = append(listed, mark), parent
	}
	order.Pass(c, parents...)
	for _, mark := range listed {
		if len(c.Passed) < room {
			c.Pass(mark)
		}
	}
}
