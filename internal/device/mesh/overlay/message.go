package overlay

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// kind says what a message is. A later release may add kinds, and bytes at the end of any message: both are skipped.
type kind byte

const (
	// These two are hints, under the incident's first key. A revoked device can make them, and anybody can repeat them.
	announce kind = iota + 1 // an island is here
	knock                    // who is there?

	// The rest are under the present key. All but a probe count only with a fresh echo.
	welcome // answers a knock
	report  // a card, for the chooser
	seating // answers a report; without a cell, it leaves the seat as it is
	probe
	answer // to a probe
	visit  // asks a chooser that will not join this one's to be a guest
	host   // agrees
)

func (k kind) isHint() bool { return k == announce || k == knock }

// These are flags in the byte after a message, which is left out if it has none.
const (
	sentToIPv6   = 1 << iota
	countsWide   // that count follows
	countsIsland // and then this one
	listsFurther // and then these lists
	listsUnanswering
	listsIslands
)

const (
	maxCrew   = 64 // as in the core
	maxOthers = 8
)

// contact is a run of a device, and where it is.
type contact struct {
	id choice.ID
	discovery.Address
}

type message struct {
	kind          kind
	from, chooser contact
	stamp, echo   uint64 // the sender's clock, and the last that it has had of the receiver's
	ipv6          bool   // it was sent to that family

	check       uint32      // of a hint: which key the sender has
	heard       uint32      // of an answer: frames from the receiver
	heardWide   uint32      // those of them that were wide, and came whole
	joinsHalves bool        // its sender does, and so has that count
	card        choice.Card // of a report
	cell        uint32      // of a seating
	islanders   int         // how many report to the chooser; only in answer to a report
	mates, ties []contact
	others      []contact // a few of the island, by turns, so that each device could find the rest without a seed

	further      []netip.Addr // the sender's other addresses
	unanswering  []choice.ID  // of a report: neighbours that have yet to answer
	islands      []choice.ID  // of a seating: the others that the chooser hears
	tellsIslands bool
}

// isReply reports whether a message was sent the moment that its question came, so that its echo measures a round trip.
func (m *message) isReply() bool {
	return m.kind == welcome || m.kind == answer || m.kind == host || m.kind == seating && m.islanders > 0
}

func (c contact) append(w *wire.Writer) {
	w.Fixed(uint64(c.id), 8)
	c.Append(w)
}

func readContact(r *wire.Reader) contact {
	return contact{choice.ID(r.Fixed(8)), discovery.ReadAddress(r)}
}

func appendList[T any](w *wire.Writer, list []T, write func(T, *wire.Writer)) {
	w.Uint(uint64(len(list)))
	for _, each := range list {
		write(each, w)
	}
}

func readList[T any](r *wire.Reader, limit uint64, read func(*wire.Reader) T) (list []T) {
	for range r.Uint(limit) {
		list = append(list, read(r))
	}
	return list
}

func appendID(id choice.ID, w *wire.Writer) { w.Fixed(uint64(id), 8) }
func readID(r *wire.Reader) choice.ID       { return choice.ID(r.Fixed(8)) }

func (m *message) encode() []byte {
	w := wire.Writer{byte(m.kind)}
	m.from.append(&w)
	// Most messages that are flooded are a chooser's own, and flooded bytes are dear.
	appendList(&w, slices.DeleteFunc([]contact{m.chooser}, func(c contact) bool { return c == m.from }), contact.append)
	w.Fixed(m.stamp, 8)
	w.Uint(m.echo)
	switch m.kind {
	case announce, knock:
		w.Fixed(uint64(m.check), 4)
	case answer:
		w.Fixed(uint64(m.heard), 4)
	case report:
		appendCard(&w, &m.card)
	case seating:
		w.Fixed(uint64(m.cell), 4)
		appendList(&w, m.mates, contact.append)
		appendList(&w, m.ties, contact.append)
		appendList(&w, m.others, contact.append)
	}
	var flags byte
	if m.ipv6 {
		flags = sentToIPv6
	}
	if m.joinsHalves {
		flags |= countsWide
	}
	if m.islanders > 0 {
		flags |= countsIsland
	}
	if m.further != nil {
		flags |= listsFurther
	}
	if m.unanswering != nil {
		flags |= listsUnanswering
	}
	if m.tellsIslands {
		flags |= listsIslands
	}
	if flags != 0 {
		w.Byte(flags)
	}
	if m.joinsHalves {
		w.Uint(uint64(m.heardWide))
	}
	if m.islanders > 0 {
		w.Uint(uint64(m.islanders))
	}
	if m.further != nil {
		discovery.AppendFurther(&w, m.further)
	}
	if m.unanswering != nil {
		appendList(&w, m.unanswering, appendID)
	}
	if m.tellsIslands {
		appendList(&w, m.islands, appendID)
	}
	return w
}

func decode(bytes []byte) (m message, ok bool) {
	r := wire.NewReader(bytes)
	m.kind, m.from = kind(r.Byte()), readContact(&r)
	m.chooser = append(readList(&r, 1, readContact), m.from)[0]
	m.stamp, m.echo = r.Fixed(8), r.Uint(math.MaxUint64)
	switch m.kind {
	case announce, knock:
		m.check = uint32(r.Fixed(4))
	case answer:
		m.heard = uint32(r.Fixed(4))
	case report:
		m.card = readCard(&r, m.from.id)
	case seating:
		m.cell, m.mates, m.ties = uint32(r.Fixed(4)), readList(&r, choice.MaxMates, readContact), readList(&r, choice.MaxTies, readContact)
		m.others = readList(&r, maxOthers, readContact)
	}
	if r.More() {
		flags := r.Byte()
		if m.ipv6, m.joinsHalves = flags&sentToIPv6 != 0, flags&countsWide != 0; m.joinsHalves {
			m.heardWide = uint32(r.Uint(math.MaxUint32))
		}
		if flags&countsIsland != 0 {
			m.islanders = int(r.Uint(MaxDevices))
		}
		if flags&listsFurther != 0 {
			m.further = discovery.ReadFurther(&r)
		}
		if flags&listsUnanswering != 0 {
			m.unanswering = readList(&r, choice.MaxMates+choice.MaxTies, readID)
		}
		if m.tellsIslands = flags&listsIslands != 0; m.tellsIslands {
			m.islands = readList(&r, maxIslandsTold, readID)
		}
	}
	return m, r.OK()
}

func appendCard(w *wire.Writer, c *choice.Card) {
	appendList(w, c.Crew, func(id item.DeviceID, w *wire.Writer) { w.Fixed(uint64(id), 4) })
	appendList(w, slices.DeleteFunc([]item.Place{c.Place}, func(p item.Place) bool { return !p.Known }), func(p item.Place, w *wire.Writer) {
		w.Fixed(uint64(uint32(p.Lat)), 4)
		w.Fixed(uint64(uint32(p.Lon)), 4)
	})
	w.Uint(uint64(c.RoundTrip / time.Microsecond))
	w.Fixed(uint64(c.Cell), 4)
	for _, ids := range [][]choice.ID{c.Mates, c.Ties, c.Unreached} {
		appendList(w, ids, appendID)
	}
}

func readCard(r *wire.Reader, id choice.ID) choice.Card {
	c := choice.Card{ID: id, Crew: readList(r, maxCrew, func(r *wire.Reader) item.DeviceID { return item.DeviceID(r.Fixed(4)) })}
	for range r.Uint(1) {
		c.Place = item.Place{Lat: int32(r.Fixed(4)), Lon: int32(r.Fixed(4)), Known: true}
	}
	c.RoundTrip, c.Cell = time.Duration(r.Uint(uint64(freshFor/time.Microsecond)))*time.Microsecond, uint32(r.Fixed(4))
	c.Mates, c.Ties, c.Unreached = readList(r, choice.MaxMates, readID), readList(r, choice.MaxTies, readID), readList(r, maxUnreached, readID)
	return c
}
