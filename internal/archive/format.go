// Package archive moves signed versions between devices by file.
//
// A file is the line "cairn export 1 INCIDENT-ID", then a record for each version,
// then an empty record, so that a cut is noticed. A record is big-endian:
//
//	4 bytes  length of the version
//	8 bytes  its age at export, in milliseconds
//	8 bytes  the exporter's wall clock then, in Unix milliseconds
//	4 bytes  CRC-32 of the above, which no signature covers
//	         the version: its signed commit and its body
package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"time"

	"example.com/cairn/internal/item"
)

// MediaType is the content type of an export file.
const MediaType = "application/vnd.cairn.export"

const (
	magic = "cairn export 1 "
	// maxAge is far beyond any incident, and keeps sums of ages from overflowing.
	maxAge = 100 * 365 * 24 * time.Hour
)

// ErrBadFile means that the input is not a whole export of this incident.
var ErrBadFile = errors.New("the file cannot be imported")

var errNoExport = fmt.Errorf("%w: it has something else where %q should be, so it is no export or revocation, or was compressed or changed", ErrBadFile, strings.TrimSpace(magic))

type recordHead struct {
	Length        uint32
	AgeMs, WallMs int64
	Sum           uint32
}

func (h recordHead) checksum() uint32 {
	h.Sum = 0
	return crc32.ChecksumIEEE(h.encode())
}

func (h recordHead) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, h) // fails only for types without a fixed size
	return b
}

// ageAt adds the time that the record spent in the file, which never counts below zero.
func (h recordHead) ageAt(wall time.Time) time.Duration {
	atExport := time.Duration(min(max(h.AgeMs, 0), maxAge.Milliseconds())) * time.Millisecond
	return atExport + min(max(wall.Sub(time.UnixMilli(h.WallMs)), 0), maxAge)
}

func writeRecord(w io.Writer, sealed []byte, age time.Duration, wall time.Time) error {
	head := recordHead{Length: uint32(len(sealed)), AgeMs: age.Milliseconds(), WallMs: wall.UnixMilli()}
	head.Sum = head.checksum()
	if _, err := w.Write(head.encode()); err != nil {
		return err
	}
	_, err := w.Write(sealed)
	return err
}

// readRecord returns no bytes for the record that ends a file.
func readRecord(r io.Reader) (head recordHead, sealed []byte, err error) {
	if err := binary.Read(r, binary.BigEndian, &head); err != nil {
		return head, nil, cutShort(err)
	}
	if head.Sum != head.checksum() || head.Length > item.MaxSealedBytes {
		return head, nil, fmt.Errorf("%w: it is damaged", ErrBadFile)
	}
	sealed = make([]byte, head.Length)
	if _, err := io.ReadFull(r, sealed); err != nil {
		return head, nil, cutShort(err)
	}
	return head, sealed, nil
}

func cutShort(err error) error { return fmt.Errorf("%w: it is cut short (%w)", ErrBadFile, err) }

// readVersions gives take each record of an export file, or of several that were joined end to end.
// With no incidentID, the file may be any incident's.
func readVersions(file *bufio.Reader, incidentID string, take func(recordHead, []byte) error) (err error) {
	versions := 0
	defer func() {
		if err != nil && versions > 0 {
			err = fmt.Errorf("%w; versions read before that: %d", err, versions)
		}
	}()
	for {
		if err := readFirstLine(file, incidentID); err != nil {
			return err
		}
		for ; ; versions++ {
			head, sealed, err := readRecord(file)
			if err != nil {
				return err
			} else if len(sealed) == 0 {
				break
			}
			if err := take(head, sealed); err != nil {
				return err
			}
		}
		if _, err := file.Peek(1); err == io.EOF {
			return nil
		}
	}
}

func readFirstLine(r *bufio.Reader, incidentID string) error {
	line, err := r.ReadSlice('\n')
	id, isExport := strings.CutPrefix(string(line), magic)
	switch {
	case err != nil || !isExport:
		return errNoExport
	case strings.HasSuffix(id, "\r\n"):
		return fmt.Errorf("%w: it was copied as text, which changed its line ends", ErrBadFile)
	case incidentID != "" && id != incidentID+"\n":
		return fmt.Errorf("%w: it is from another incident", ErrBadFile)
	}
	return nil
}
