package archive

import (
	"bufio"
	"fmt"
	"io"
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
}

// Export writes the current versions and deletions that d holds, of the items
// with this prefix and owner, and counts them. Either filter may be empty.
func Export(w io.Writer, d Device, prefix, owner string) (versions int, err error) {
	if _, err := io.WriteString(w, magic+d.Identity().IncidentID+"\n"); err != nil {
		return 0, err
	}
	query := core.Query{Prefix: prefix, Owner: owner, WithDeleted: true, Limit: pageItems}
	for more := true; more; {
		page := d.List(query)
		for _, listed := range page.Items {
			query.AfterName, query.AfterOwner = listed.Name, listed.Owner
			sealed, age, ok := d.Export(listed.Owner, listed.Name)
			if !ok {
				continue
			}
			if err := writeRecord(w, sealed.Bytes, age, d.Wall()); err != nil {
				return versions, err
			}
			versions++
		}
		more = page.More
	}
	return versions, writeRecord(w, nil, 0, d.Wall())
}

// Import gives d each version in an export file, or in several that were joined end to end.
// A version that d refuses is counted and skipped. If the file turns out bad, the versions before the fault stay.
func Import(r io.Reader, d Device) (schema.Imported, error) {
	result := schema.Imported{Reasons: []string{}}
	for file := bufio.NewReader(r); ; {
		err := importOne(file, d, &result)
		if read := total(result); err != nil && read > 0 {
			err = fmt.Errorf("%w; versions read before that: %d", err, read)
		}
		if err != nil {
			return result, err
		}
		if _, err := file.Peek(1); err == io.EOF {
			return result, nil
		}
	}
}

func importOne(file *bufio.Reader, d Device, result *schema.Imported) error {
	if err := readFirstLine(file, d.Identity().IncidentID); err != nil {
		return err
	}
	for {
		head, sealed, err := readRecord(file)
		if err != nil || len(sealed) == 0 {
			return err
		}
		switch fresh, err := d.Import(sealed, head.ageAt(d.Wall())); {
		case err != nil:
			result.Refused++
			if len(result.Reasons) < maxReasons {
				result.Reasons = append(result.Reasons, fmt.Sprintf("%s: %v", describe(total(*result), sealed), err))
			}
		case fresh:
			result.Fresh++
		default:
			result.Known++
		}
	}
}

func total(result schema.Imported) int { return result.Fresh + result.Known + result.Refused }

func describe(record int, sealed []byte) string {
	if commit, _, err := item.ParseHead(sealed); err == nil {
		return commit.Owner + "/" + commit.Name
	}
	return fmt.Sprintf("record %d", record)
}
