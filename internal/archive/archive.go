package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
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
	Export(owner, name string) (s *item.Sealed, age time.Duration, ok bool)
	Import(sealed []byte, age time.Duration) (fresh bool, err error)
	Revoke(identity.Revocation) error
}

// Export writes the current versions and deletions that d holds, of the items
// with this prefix and owner, and counts them. Either filter may be empty.
func Export(w io.Writer, d Device, prefix, owner string) (versions int, err error) {
	if _, err := io.WriteString(w, magic+d.Identity().IncidentID+"\n"); err != nil {
		return 0, err
	}
	for listed := range Catalog(d, core.Query{Prefix: prefix, Owner: owner, WithDeleted: true}) {
		sealed, age, ok := d.Export(listed.Owner, listed.Name)
		if !ok {
			continue
		}
		if err := writeRecord(w, sealed.Bytes, age, d.Wall()); err != nil {
			return versions, err
		}
		versions++
	}
	return versions, writeRecord(w, nil, 0, d.Wall())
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
func Import(r io.Reader, d Device) (result schema.Imported, err error) {
	result.Reasons = []string{}
	file := bufio.NewReader(r)
	if start, _ := file.Peek(len(magic)); string(start) != magic {
		result.Revoked, err = importRevocation(file, d)
		return result, err
	}
	err = readVersions(file, d.Identity().IncidentID, func(head recordHead, sealed []byte) error {
		switch fresh, err := d.Import(sealed, head.ageAt(d.Wall())); {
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
