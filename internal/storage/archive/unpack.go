package archive

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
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
	var large *assembly
	endLarge := func() error {
		if large == nil {
			return nil
		}
		whole, err := large.end(folder)
		if whole {
			result.Files, index = result.Files+1, append(index, large.Entry)
		} else if result.Refused++; len(result.Reasons) < maxReasons {
			result.Reasons = append(result.Reasons, fmt.Sprintf("%s/%s: %v", large.Owner, large.Name, errLacksChunk))
		}
		large = nil
		return unwritten(err)
	}
	contents, err := readVersions(bufio.NewReader(export), incidentID, func(file int, head versionHead, sealed []byte, intact bool) error {
		if isChunk(sealed) && large == nil {
			return nil // its list was refused
		} else if isChunk(sealed) {
			return unwritten(large.add(sealed))
		} else if err := endLarge(); err != nil {
			return err
		}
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
		entry := entryOf(&s.Commit, s.Head(), head.recordHead)
		if incident != nil {
			entry.Revoked = new(incident.Revocation.Flags(&s.Commit))
		}
		if !s.Deleted {
			entry.File = names.choose(s.Owner, s.Name, entry.Type)
		}
		entry.Export, entry.Incident, entry.Preview = file, head.incident, slices.Clone(s.List().Preview)
		switch entry.Check = entry.checksum(); {
		case s.Deleted:
			result.Deletions++
		case s.IsLarge():
			created, err := create(folder, entry.File)
			if err == nil {
				large = &assembly{entry, created, sha256.New(), s.List().Chunks}
			}
			return unwritten(err)
		default:
			if err := createFile(folder, entry.File, s.Body()); err != nil {
				return unwritten(err)
			}
			result.Files++
		}
		index = append(index, entry)
		return nil
	})
	err = cmp.Or(endLarge(), err)
	result.Exports, result.Untold = append([]Gaps{}, contents.Gaps...), contents.Files-len(contents.Gaps)
	if errors.Is(err, ErrUnwritten) || err != nil && len(index) == 0 {
		return result, err
	}
	markDisputed(index, contents.Gaps)
	if indexErr := writeIndex(folder, index); indexErr != nil {
		return result, fmt.Errorf("%w: %w", ErrUnwritten, indexErr)
	}
	return result, err
}

func markDisputed(index []Entry, exports []Gaps) {
	displaced := map[item.Key]item.Version{}
	for _, gaps := range exports {
		for _, dispute := range gaps.Disputes {
			displaced[item.KeyOf(dispute.Owner, dispute.Name)] = dispute.Displaced
		}
	}
	for n, e := range index {
		below := displaced[item.KeyOf(e.Owner, e.Name)]
		index[n].Disputed = below != 0 && uint64(below) < e.Version
	}
}

func verifyDigest(s *item.Sealed) error {
	if !s.MatchesDigest() {
		return identity.ErrBadDigest
	}
	return nil
}

func unwritten(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnwritten, err)
}

// create refuses to replace a file, which a disk that takes two names for one would otherwise do.
func create(folder *os.Root, name string) (*os.File, error) {
	if err := folder.MkdirAll(path.Dir(name), 0o700); err != nil {
		return nil, err
	}
	return folder.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func createFile(folder *os.Root, name string, content []byte) error {
	file, err := create(folder, name)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
