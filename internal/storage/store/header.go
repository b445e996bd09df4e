package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

const (
	formatName = disk.LabelFile
	// Each format adds kinds of log record, of commit or of packed body, which a program for the one before would take for damage.
	formatVersion = 6
	formatLine    = "cairn data format %d\n"
	headerLines   = formatLine + "incident %s\ndevice %q\ndisk %d\ncreated %d\n"
)

// Reasons why Open refuses a folder, which it then leaves untouched.
var (
	ErrForeign     = errors.New("the data folder is not this device's")
	ErrNewerFormat = errors.New("the data folder was written by a newer version of cairn")
)

// header says whose folder this is. It is the text of the format file.
type header struct {
	incidentID, device string
	diskID             uint32
	created            time.Time // the wall clock at device time 0
}

func newHeader(id *identity.Identity, wall time.Time, random uint64) header {
	return header{id.IncidentID, id.FullName(), max(uint32(random>>32)^uint32(random), 1), wall}
}

func (h header) encode() []byte { return h.encodeAs(formatVersion) }

func (h header) encodeAs(version int) []byte {
	text := fmt.Appendf(nil, headerLines, version, h.incidentID, h.device, h.diskID, h.created.UnixMicro())
	return fmt.Appendf(text, "check %08x\n", crc32.Checksum(text, castagnoli))
}

func parseHeader(text []byte) (h header, ok bool) {
	var version int
	var created int64
	_, err := fmt.Sscanf(string(text), headerLines, &version, &h.incidentID, &h.device, &h.diskID, &created)
	h.created = time.UnixMicro(created)
	return h, err == nil && bytes.Equal(h.encodeAs(version), text)
}

// checkFormat reads the first line alone, which is all that later formats keep.
func checkFormat(text []byte) error {
	var version int
	if _, err := fmt.Sscanf(string(text), formatLine, &version); err == nil && version > formatVersion {
		return fmt.Errorf("%w: it has format %d, and this one reads %d", ErrNewerFormat, version, formatVersion)
	}
	return nil
}

// madeByOldReplacement reports whether a replacement may have begun a folder of format 1, which names no generation.
// The device that it replaces would have left its own items there, and none under this key.
func (s *Store) madeByOldReplacement(text []byte, files []disk.File) bool {
	if h := s.header; h.incidentID != s.id.IncidentID || h.device != s.id.Device || s.id.Generation() == 1 || !bytes.Equal(h.encodeAs(1), text) {
		return false
	}
	predecessors := false
	for _, file := range files {
		if name, ok := parseBodyName(file.Name); ok {
			sealed, err := s.read(&slot{Body: Body{Version: name.Version}, file: name.Name}, name.Key)
			if err == nil && s.id.Signed(&sealed.Commit) {
				return true
			}
			predecessors = predecessors || err == nil && sealed.Owner == s.id.Device
		}
	}
	return !predecessors
}

func (h header) checkOwner(id *identity.Identity) error {
	if h.incidentID != id.IncidentID {
		return fmt.Errorf("%w: it belongs to another incident (%s, not %s)", ErrForeign, h.incidentID, id.IncidentID)
	}
	if h.device != id.FullName() {
		return fmt.Errorf("%w: it belongs to %q, not %q", ErrForeign, h.device, id.FullName())
	}
	return nil
}
