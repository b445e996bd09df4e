package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
)

const (
	pageItems  = 2000
	maxReasons = 10
)

// Device is a running device, or a stopped one's folder.
type Device interface {
	Identity() *identity.Identity
	Wall() time.Time
	List(core.Query) core.Page
	OtherDevices() []core.OtherDevice
	Export(owner, name string) (s *item.Sealed, age time.Duration, ok bool)
	Import(sealed []byte, age time.Duration, flags ...core.ImportFlag) (fresh bool, err error)
	Revoke(identity.Revocation) error
}

// ErrNoMatch means that an export's filters select nothing, which is most likely a slip.
var ErrNoMatch = errors.New("this device knows of no item or deletion with that prefix and owner")

// Order asks for an export.
type Order struct {
	Prefix, Owner string // either may be empty
	Queued        int    // writes in the device's outbox
	Displaced     int    // versions that it keeps
	Stopped       bool   // the device is not running
}

// Export writes the current versions and deletions that d holds, and what it lacks. After ErrNoMatch it has written nothing.
func Export(w io.Writer, d Device, order Order) error {
	query := core.Query{Prefix: order.Prefix, Owner: order.Owner, WithDeleted: true, Limit: 1}
	if order.Prefix+order.Owner != "" && len(d.List(query).Items) == 0 {
		return ErrNoMatch
	}
	gaps := surveyGaps(d, order) // first, so that news which comes meanwhile is not taken to be in the file
	if err := writeFirstLine(w, d.Identity().IncidentID); err != nil {
		return err
	}
	for listed := range Catalog(d, query) {
		if sealed, age, ok := d.Export(listed.Owner, listed.Name); !ok {
			gaps.lack(listed)
		} else if err := writeRecord(w, headOf(Age{age, listed.AgeAtLeast}, d.Wall()), sealed.Bytes); err != nil {
			return err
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

// Import gives d a revocation, or each version in an export file. A version that d refuses
// is counted and skipped. If the file turns out bad, the versions before the fault stay.
func Import(r io.Reader, d Device) (schema.Imported, error) {
	file := bufio.NewReader(r)
	if start, _ := file.Peek(len(magic)); string(start) != magic {
		revoked, err := importRevocation(file, d)
		return schema.Imported{Reasons: []string{}, Revoked: revoked}, err
	}
	return importVersions(file, d)
}

// Restore is Import for a file that a person trusts. It also takes a version of d's own under a key that has
// been revoked, if that is the one in the catalog. So an item outlives the loss of all its holders unchanged.
func Restore(r io.Reader, d Device) (schema.Imported, error) {
	return importVersions(bufio.NewReader(r), d, core.Vouched)
}

func importVersions(file *bufio.Reader, d Device, flags ...core.ImportFlag) (result schema.Imported, err error) {
	result.Reasons = []string{}
	_, err = readVersions(file, d.Identity().IncidentID, func(head recordHead, sealed []byte) error {
		age, flags := head.ageAt(d.Wall()), flags
		if age.AtLeast {
			flags = append(slices.Clip(flags), core.AgeAtLeast)
		}
		switch fresh, err := d.Import(sealed, age.Duration, flags...); {
		case err != nil:
			result.Refused++
			result.Reasons = addReason(result.Reasons, total(result), sealed, err)
		case fresh:
			result.Fresh++
		default:
			result.Known++
		}
		return nil
	})
	return result, err
}

func importRevocation(file io.Reader, d Device) (devices []string, err error) {
	revocation, err := d.Identity().ReadRevocation(file)
	if errors.Is(err, identity.ErrNoRevocation) {
		return nil, errNoExport
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadFile, err)
	}
	if err := d.Revoke(revocation); errors.Is(err, core.ErrRivalRevocation) {
		return nil, fmt.Errorf("%w: %w", ErrBadFile, err)
	} else if err != nil {
		return nil, fmt.Errorf("the revocation is in force, but a restart would undo it here: %w", err)
	}
	return revocation.Devices(), nil
}

func total(result schema.Imported) int { return result.Fresh + result.Known + result.Refused }

// addReason notes why one of the first few versions was refused.
func addReason(reasons []string, record int, sealed []byte, why error) []string {
	if len(reasons) == maxReasons {
		return reasons
	}
	if commit, _, err := item.ParseHead(sealed); err == nil {
		return append(reasons, fmt.Sprintf("%s/%s: %v", commit.Owner, commit.Name, why))
	}
	return append(reasons, fmt.Sprintf("record %d: %v", record, why))
}
