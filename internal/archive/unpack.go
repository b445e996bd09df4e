package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
)

// ErrUnwritten says that the folder did not take a file. What is in it has no index then.
var ErrUnwritten = errors.New("the folder cannot be written")

// Unpacked counts what became of an export's versions.
type Unpacked struct {
	Files     int      `json:"files"`
	Deletions int      `json:"deletions"`
	Refused   int      `json:"refused"`
	Reasons   []string `json:"reasons"` // for the first few refusals
	Exports   []Gaps   `json:"exports"` // what each file that was joined into it may lack, if it says
	Untold    int      `json:"untold"`  // files that do not say so, as those of format 1
}

// Unpack writes each body of an export as a file in folder, and an index of all versions, even if the export turns out bad.
// It checks each body against its digest, and each record against its CRC. Only with an incident can it check signatures, and mark revoked devices' versions.
func Unpack(export io.Reader, folder *os.Root, incident *identity.Incident) (Unpacked, error) {
	result, index, names := Unpacked{Reasons: []string{}}, []Entry{}, fileNames{}
	verify, incidentID := verifyDigest, ""
	if incident != nil {
		verify, incidentID = incident.Verify, incident.ID
	}
	contents, err := readVersions(bufio.NewReader(export), incidentID, func(file int, head recordHead, sealed []byte, intact bool) error {
		s, err := item.Parse(sealed)
		if err == nil {
			err = verify(s)
		}
		if err == nil && !intact {
			err = errRecordDamaged
		}
		if err != nil {
			result.Refused++
			result.Reasons = addReason(result.Reasons, len(index)+result.Refused, sealed, err)
			return nil
		}
		entry := entryOf(&s.Commit, s.Head(), head)
		if incident != nil {
			entry.Revoked = new(incident.Revocation.Flags(&s.Commit))
		}
		if s.Deleted {
			result.Deletions++
		} else {
			entry.File = names.choose(s.Owner, s.Name, entry.Type)
			if err := writeBody(folder, entry, s.Body()); err != nil {
				return fmt.Errorf("%w: %w", ErrUnwritten, err)
			}
			result.Files++
		}
		entry.Export = file
		entry.Check = entry.checksum()
		index = append(index, entry)
		return nil
	})
	result.Exports, result.Untold = append([]Gaps{}, contents.Gaps...), contents.Files-len(contents.Gaps)
	if errors.Is(err, ErrUnwritten) || err != nil && len(index) == 0 {
		return result, err
	}
	if indexErr := writeIndex(folder, index); indexErr != nil {
		return result, fmt.Errorf("%w: %w", ErrUnwritten, indexErr)
	}
	return result, err
}

func verifyDigest(s *item.Sealed) error {
	if !s.MatchesDigest() {
		return identity.ErrBadDigest
	}
	return nil
}

func writeBody(folder *os.Root, entry Entry, body []byte) error {
	if err := folder.MkdirAll(path.Dir(entry.File), 0o700); err != nil {
		return err
	}
	return createFile(folder, entry.File, body)
}

// createFile refuses to replace a file, which a disk that takes two names for one would otherwise do.
func createFile(folder *os.Root, name string, content []byte) error {
	file, err := folder.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
