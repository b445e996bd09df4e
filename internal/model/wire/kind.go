package wire

import "example.com/cairn/internal/model/wire/field"

// MaxMessageBytes is the largest message that fits a frame by itself.
const MaxMessageBytes = MaxFrameBytes - frameOverhead - messageOverhead

const (
	frameOverhead   = headerBytes + stampBytes + tagBytes
	messageOverhead = 1 + 2 // kind, length
)

// Kind says which mechanism a message belongs to. Numbers are only appended,
// and a device skips a kind that it does not know, unless that has the bit field.Must.
type Kind byte

// The kinds of message.
const (
	Beacon Kind = iota + 1
	Reads
	Presence
	Proof
	Hello
	Level
	Notices
	Ask
	Want
	Wants
	Pull
	Piece
	Custody
	Answered
	Twin
	Needs
	Bid
	Pool
	Sum
	Inventory
	Holds
	Sketch
	Filter
	Revocation
	Plans
	Pinned
	FarTwins
	Lookup
	Found
	Receipt
	Pages
)

// The kinds of package sites. A device that skipped word of a feed would serve other sites' items unasked.
const (
	Abroad Kind = 60
	Feeds  Kind = 61 | field.Must
)

// The kinds of packages retire and bases. A device that skipped word of an order would serve copies whose successors are retired.
const (
	Orders Kind = 70 | field.Must
	Bases  Kind = 71
)

// Purpose is what a frame's airtime is booked to.
func (k Kind) Purpose() string {
	switch k {
	case Beacon, Plans, Reads, Presence, Proof, Hello, Level, Twin, Inventory, Holds, Pinned, Feeds, FarTwins, Bases:
		return "beacon"
	case Notices, Ask, Sketch, Want, Filter, Answered, Lookup, Found, Abroad, Pages, Revocation, Orders:
		return "news"
	case Wants, Pull, Needs, Bid, Pool, Receipt:
		return "request"
	case Custody:
		return "custody"
	default:
		return "data"
	}
}
