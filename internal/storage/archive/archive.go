package archive

import (
	"errors"
	"io"
	"iter"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

const pageItems = 2000

// Device is a running device, or a stopped one's folder.
type Device interface {
	Identity() *identity.Identity
	Wall() time.Time
	List(core.Query) core.Page
	Entry(owner, name string) core.Listed
	OtherDevices() []core.OtherDevice
	Export(owner, name string) (s *item.Sealed, age time.Duration, ok bool)
	Chunk(owner, name string, c item.Chunk) (*item.Sealed, error)
	Import(sealed []byte, age time.Duration, flags ...core.ImportFlag) (fresh bool, err error)
	Acceptance(*item.Sealed) []byte
	IsAccepted(sealed, acceptance []byte) bool
	Witnesses(*item.Sealed) []byte
	TakeWitnesses([]byte)
	TakeDiscard(item.Key, item.Version)
	TakeDisplaced(key item.Key, version item.Version, conflict bool)
	Has(item.Key, item.Version) bool
	Misses(item.Key, item.Version) bool
	Unnamed() int
	UnconfirmedItems(prefix string) int
	UseFile() (done func())
	Secure([]item.Key) error
	Unbudgeted() int64
	Revoke(identity.Revocation) (core.Revoking, error)
}

// ErrNoMatch means that an export's filters select nothing, which is most likely a slip.
var ErrNoMatch = errors.New("this device knows of no item or deletion with that prefix and owner")

// Order asks for an export.
type Order struct {
	Prefix, Owner string   // either may be empty
	Queued        int      // writes in the device's outbox
	Displaced     int      // versions that it keeps
	LinksDown     []string // the far ends of its links that do not work
	Stopped       bool     // the device is not running
	Damage        []string // that was found in its folder then, and that no neighbour has made up for
}

// Export writes the current versions and deletions that d holds, and what it lacks. After ErrNoMatch it has written nothing.
func Export(w io.Writer, d Device, order Order) error {
	query := core.Query{Prefix: order.Prefix, Owner: order.Owner, WithDeleted: true, WithRetired: true, Limit: 1}
	if order.Prefix+order.Owner != "" && len(d.List(query).Items) == 0 {
		return ErrNoMatch
	}
	defer d.UseFile()()
	gaps := surveyGaps(d, order) // first, so that news which comes meanwhile is not taken to be in the file
	if err := writeFirstLine(w, d.Identity().IncidentID); err != nil {
		return err
	}
	for listed := range Catalog(d, query) {
		sealed, age, ok := d.Export(listed.Owner, listed.Name)
		if gaps.noteDispute(d, listed, sealed); !ok {
			gaps.lack(listed, listed.Held == listed.Version || d.Misses(item.KeyOf(listed.Owner, listed.Name), listed.Version))
		} else if err := writeVersion(w, versionHead{headOf(Age{age, listed.AgeAtLeast}, d.Wall()), d.Acceptance(sealed), d.Witnesses(sealed), true, ""}, sealed.Plain().Bytes); err != nil {
			return err
		} else if whole, err := writeChunks(w, d, sealed); err != nil {
			return err
		} else if !whole {
			gaps.lack(listed, true)
		}
	}
	if err := writeGaps(w, gaps.sorted()); err != nil {
		return err
	}
	return writeEnd(w)
}

// Catalog yields all that a query selects. It asks for a page at a time, so that the device goes on working meanwhile.
func Catalog(d Device, query core.Query) iter.Seq[core.Listed] {
	return func(yield func(core.Listed) bool) {
		query.Limit = pageItems
		for more := true; more; {
			page := d.List(query)
			for _, listed := range page.Items {
				if query.AfterName, query.AfterOwner = listed.Name, listed.Owner; !yield(listed) {
					return
				}
			}
			more = page.More
		}
	}
}
