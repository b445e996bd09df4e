// Package archive moves signed versions between devices by file.
//
// A file is the line "cairn export 2 INCIDENT-ID", then a record for each version, one that
// says what the file may lack, and an empty one, so that a cut is noticed. A record is big-endian:
//
//	1 byte   its kind: 0 a version, 1 a version whose age is only a lower bound, 2 Gaps
//	3 bytes  length of the content
//	8 bytes  a version's age at export, in milliseconds
//	8 bytes  the exporter's wall clock then, in Unix milliseconds
//	4 bytes  CRC-32 of the above, which no signature covers
//	         the content: a version's signed commit and its body, or Gaps as JSON; then its CRC-32
//
// A large version has its list for a body, and a record for each chunk follows it. One under a revoked key follows its exporter's acceptance,
// and one with a long past its witnesses.
// A file of format 1 has only records of kind 0, whose content has no CRC.
package archive

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
)

// MediaType is the content type of an export file.
const MediaType = "application/vnd.cairn.export"

const (
	magic, format = "cairn export ", "2 "
	maxGapsBytes  = 1<<24 - 1
	// maxAge is far beyond any incident, and keeps sums of ages from overflowing.
	maxAge = 100 * 365 * 24 * time.Hour
	// clocksDiffer is how far apart two wall clocks are at their best.
	clocksDiffer = 2 * time.Second
	// A longer time in a file means that one of the two wall clocks was unset.
	longestInFile = 5 * 365 * 24 * time.Hour
)

// The kinds of record, as they stand above its length.
const (
	kindVersion = iota << 24
	kindAgeAtLeast
	kindGaps
)

// ErrBadFile means that the input is not a whole export of this incident.
var ErrBadFile = errors.New("the file cannot be imported")

var errDamaged = fmt.Errorf("%w: it is damaged", ErrBadFile)

var errRecordDamaged = errors.New("its record is damaged")

var errNoExport = fmt.Errorf("%w: it has something else where %q should be, so it is no export or revocation, or was compressed or changed", ErrBadFile, strings.TrimSpace(magic))

type recordHead struct {
	KindAndLength uint32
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

func (h recordHead) kind() uint32   { return h.KindAndLength &^ maxGapsBytes }
func (h recordHead) length() uint32 { return h.KindAndLength & maxGapsBytes }

// Age is how long ago a version was written.
type Age struct {
	time.Duration
	AtLeast bool // it is only a lower bound
}

// ageAt adds the time that the record spent in the file, unless the clocks cannot tell it. A lower bound does without, to stay true.
func (h recordHead) ageAt(wall time.Time) Age {
	atExport := time.Duration(min(max(h.AgeMs, 0), maxAge.Milliseconds())) * time.Millisecond
	inFile := wall.Sub(time.UnixMilli(h.WallMs))
	if inFile < -clocksDiffer || inFile >= longestInFile || inFile > clocksDiffer && h.kind() == kindAgeAtLeast {
		return Age{atExport, true}
	}
	return Age{atExport + max(inFile, 0), h.kind() == kindAgeAtLeast}
}

// ageOnImport is what a device may tell its neighbours. The time in the file is the difference of two wall clocks, either
// of which may be wrong, and an age that passes for exact can correct others. So unless they agree, it is left out.
func (h recordHead) ageOnImport(wall time.Time) Age {
	exported := time.UnixMilli(h.WallMs)
	if wall.Sub(exported) > clocksDiffer {
		return Age{h.ageAt(exported).Duration, true}
	}
	return h.ageAt(wall)
}

func headOf(age Age, wall time.Time) recordHead {
	head := recordHead{AgeMs: age.Milliseconds(), WallMs: wall.UnixMilli()}
	if age.AtLeast {
		head.KindAndLength = kindAgeAtLeast
	}
	return head
}

func writeFirstLine(w io.Writer, incidentID string) error {
	_, err := io.WriteString(w, magic+format+incidentID+"\n")
	return err
}

func writeRecord(w io.Writer, head recordHead, content []byte) error {
	if len(content) > 0 {
		content = binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE(content))
	}
	head.KindAndLength = head.kind() | uint32(len(content))
	head.Sum = head.checksum()
	if _, err := w.Write(head.encode()); err != nil {
		return err
	}
	_, err := w.Write(content)
	return err
}

func writeEnd(w io.Writer) error { return writeRecord(w, recordHead{}, nil) }

func writeGaps(w io.Writer, gaps Gaps) error {
	text, err := json.Marshal(gaps)
	if err != nil || len(text)+crc32.Size > maxGapsBytes {
		return errors.Join(errors.New("what the file lacks cannot be noted in it"), err)
	}
	return writeRecord(w, recordHead{KindAndLength: kindGaps}, text)
}

// cutSum takes the CRC off a record's content, and reports whether that is as it was written.
func cutSum(content []byte) (_ []byte, intact bool) {
	end := max(len(content)-crc32.Size, 0)
	return content[:end], end > 0 && crc32.ChecksumIEEE(content[:end]) == binary.BigEndian.Uint32(content[end:])
}

// readRecord returns no bytes for the record that ends a file.
func readRecord(r io.Reader) (head recordHead, content []byte, err error) {
	if err := binary.Read(r, binary.BigEndian, &head); err != nil {
		return head, nil, cutShort(err)
	}
	if head.Sum != head.checksum() || head.kind() > kindGaps || head.kind() != kindGaps && head.length() > item.MaxSealedBytes+crc32.Size {
		return head, nil, errDamaged
	}
	content = make([]byte, head.length())
	if _, err := io.ReadFull(r, content); err != nil {
		return head, nil, cutShort(err)
	}
	return head, content, nil
}

func cutShort(err error) error { return fmt.Errorf("%w: it is cut short (%w)", ErrBadFile, err) }

// Contents describes an export file, or several that were joined end to end.
type Contents struct {
	Versions int
	Files    int
	Gaps     []Gaps // of the files that say what they may lack
}

// Read reads a file of any incident to its end. It checks no signature.
func Read(r io.Reader) (Contents, error) {
	return readVersions(bufio.NewReader(r), "", func(int, versionHead, []byte, bool) error { return nil })
}

// versionTaker is told which of the joined files the version is in, from 1, and whether it is as it was written, as far as that shows without a key.
type versionTaker func(file int, head versionHead, sealed []byte, intact bool) error

// readVersions gives take each version. With no incidentID, the file may be any incident's.
func readVersions(file *bufio.Reader, incidentID string, take versionTaker) (c Contents, err error) {
	for err == nil {
		if err = c.readFile(file, incidentID, take); err == nil {
			if _, err = file.Peek(1); err == io.EOF {
				return c, nil
			}
		}
	}
	if c.Versions > 0 {
		err = fmt.Errorf("%w; versions read before that: %d", err, c.Versions)
	}
	return c, err
}

func (c *Contents) readFile(file *bufio.Reader, incidentID string, take versionTaker) error {
	incidentID, summed, err := readFirstLine(file, incidentID)
	if err != nil {
		return err
	}
	var acceptance, witnesses []byte // of the next version
	for c.Files++; ; {
		head, content, err := readRecord(file)
		if err != nil || len(content) == 0 {
			return err
		}
		intact := true
		if summed {
			content, intact = cutSum(content)
		}
		if head.kind() == kindGaps {
			var gaps Gaps
			if !intact || json.Unmarshal(content, &gaps) != nil {
				return errDamaged
			}
			c.Gaps = append(c.Gaps, gaps)
		} else if word, found := cutAcceptance(content); found && intact {
			acceptance = word
		} else if proof, found := bytes.CutPrefix(content, []byte(witnessesStart)); found && intact {
			witnesses = proof
		} else if err := take(c.Files, versionHead{head, acceptance, witnesses, summed, incidentID}, content, intact); err != nil {
			return err
		} else if acceptance, witnesses = nil, nil; !isChunk(content) {
			c.Versions++
		}
	}
}

// Without this, a damaged line end would let the line swallow records, unnoticed by a reader that knows no incident.
var endOfFirstLine = regexp.MustCompile(`^[0-9a-f]{16}\n$`)

func readFirstLine(r *bufio.Reader, incidentID string) (incident string, summed bool, _ error) {
	line, err := r.ReadSlice('\n')
	rest, isExport := strings.CutPrefix(string(line), magic)
	number, id, _ := strings.Cut(rest, " ")
	switch {
	case err != nil && err != io.EOF && err != bufio.ErrBufferFull:
		return "", false, cutShort(err)
	case err != nil || !isExport:
		return "", false, errNoExport
	case number != "1" && number+" " != format:
		return "", false, fmt.Errorf("%w: it has format %.8q, so it is damaged or from a later release", ErrBadFile, number)
	case strings.HasSuffix(id, "\r\n"):
		return "", false, fmt.Errorf("%w: it was copied as text, which changed its line ends", ErrBadFile)
	case !endOfFirstLine.MatchString(id):
		return "", false, fmt.Errorf("%w: its first line is damaged", ErrBadFile)
	case incidentID != "" && id != incidentID+"\n":
		return "", false, fmt.Errorf("%w: it is from another incident", ErrBadFile)
	}
	return strings.TrimSpace(id), number != "1", nil
}
