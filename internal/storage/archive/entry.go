package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"reflect"
	"slices"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

// Entry is one version in the index of an unpacked export.
type Entry struct {
	Owner   string         `json:"owner"`
	Name    string         `json:"name"`
	File    string         `json:"file,omitempty"` // within the folder; a deletion has none
	Version uint64         `json:"version"`
	Written string         `json:"written"` // in UTC, by the exporter's clock
	Type    string         `json:"type"`
	Place   *schema.Place  `json:"place"`
	Extent  *schema.Extent `json:"extent,omitempty"`
	Bytes   int            `json:"bytes"`
	SHA256  string         `json:"sha256"`
	Deleted bool           `json:"deleted"`
	Revoked *bool          `json:"revoked"` // nil if signatures were not checked

	// An earlier release's index has none of these.
	Urgent     bool           `json:"urgent"`
	SameAs     *schema.SameAs `json:"same_as,omitempty"`
	AgeMs      int64          `json:"age_ms"`       // at the export
	AgeAtLeast bool           `json:"age_at_least"` // it may have been written earlier
	ExportedMs int64          `json:"exported_unix_ms"`
	Commit     []byte         `json:"commit"`             // the owner's signed header, which with the file makes the version again
	Preview    []byte         `json:"preview,omitempty"`  // which a large version signs too
	Export     int            `json:"export,omitempty"`   // which of the joined files it was in, from 1: each has its own clock
	Incident   string         `json:"incident,omitempty"` // its ID. 68afbae6 left out this and the next, so Check covers neither
	Disputed   bool           `json:"disputed,omitempty"` // its item has a displaced version, which no export has
	Check      uint32         `json:"check,omitempty"`    // of what no signature covers

	Body []byte `json:"-"` // see Repack
}

func entryOf(s *item.Commit, signed []byte, head recordHead) Entry {
	exported := time.UnixMilli(head.WallMs)
	age := head.ageAt(exported)
	entry := Entry{
		Owner: s.Owner, Name: s.Name, Version: uint64(s.Version), Type: item.MediaType(s.Type), Bytes: s.Size, Deleted: s.Deleted,
		Written: exported.Add(-age.Duration).UTC().Format(time.RFC3339), SHA256: hex.EncodeToString(s.Digest[:]),
		Urgent: item.IsUrgent(s.Type), AgeMs: age.Milliseconds(), AgeAtLeast: age.AtLeast, ExportedMs: head.WallMs, Commit: slices.Clone(signed),
	}
	entry.Place, entry.Extent = whereabouts.InDegrees(s.Place)
	if same := item.SameAsOf(s.Type); same.Version != 0 {
		entry.SameAs = &schema.SameAs{Version: uint64(same.Version), EarlierMs: same.Earlier.Milliseconds()}
	}
	return entry
}

func (e *Entry) check() error {
	if _, err := time.Parse(time.RFC3339, e.Written); err != nil && e.Written != "" && e.ExportedMs == 0 {
		return fmt.Errorf("%.40q is no time of writing", e.Written)
	}
	if e.Version > uint64(item.MaxVersion) {
		return errors.New("its version is out of range")
	}
	return cmp.Or(item.CheckOwner(e.Owner), item.CheckName(e.Name), item.CheckType(e.Type))
}

func (e Entry) head() recordHead {
	if e.ExportedMs == 0 {
		written, _ := time.Parse(time.RFC3339, e.Written) // without one, the age is unknown
		return headOf(Age{}, written)
	}
	head := headOf(Age{AtLeast: e.AgeAtLeast}, time.UnixMilli(e.ExportedMs))
	head.AgeMs = e.AgeMs
	return head
}

// AgeAt returns the version's age when the exporter's clock shows this time.
func (e Entry) AgeAt(wall time.Time) Age { return e.head().ageAt(wall) }

// AgeOnImport returns what is sure of that age when another clock does.
func (e Entry) AgeOnImport(wall time.Time) Age { return e.head().ageOnImport(wall) }

// ClockAt returns what the exporter's clock shows when the version has this age, if the export can tell.
// An earlier release's index does not say whose clock an entry has.
func (e Entry) ClockAt(age time.Duration) (wall time.Time, ok bool) {
	head := e.head()
	return time.UnixMilli(head.WallMs - head.AgeMs).Add(age), head.kind() != kindAgeAtLeast && e.Export != 0
}

// Describes reports whether body is the one that was unpacked.
func (e Entry) Describes(body []byte) bool {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:]) == e.SHA256 && (len(body) <= item.MaxBodyBytes || e.Signed(body) != nil)
}

// Signed returns the version as its owner signed it, or nil if the body or the entry has been changed since.
func (e Entry) Signed(body []byte) *item.Sealed {
	s, err := item.Parse(slices.Concat(e.Commit, signedPart(body, e.Preview)))
	if err != nil || verifyDigest(s) != nil || e.IsChanged() {
		return nil
	}
	return s
}

// IsChanged reports whether the entry disagrees with its commit, or with its checksum. An earlier release's has nothing to tell by.
func (e Entry) IsChanged() bool {
	if e.Commit == nil {
		return false
	}
	c, _, err := item.ParseHead(e.Commit)
	if err != nil {
		return true
	}
	unpacked := entryOf(c, e.Commit, e.head())
	unpacked.File, unpacked.Revoked, unpacked.Export, unpacked.Incident, unpacked.Disputed = e.File, e.Revoked, e.Export, e.Incident, e.Disputed
	if c.IsLarge() { // its commit has only its list's
		unpacked.SHA256, unpacked.Preview = e.SHA256, e.Preview
	}
	if e.Export != 0 {
		unpacked.Check = e.checksum()
	}
	return !reflect.DeepEqual(e, unpacked)
}

func (e Entry) checksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, e.File, e.Export, e.AgeMs, e.AgeAtLeast, e.ExportedMs, e.Revoked != nil && *e.Revoked))
}

// Readings returns what a changed entry may have been: damage to one of its fields leaves the commit right, and the other way round.
func (e Entry) Readings() []Entry {
	if c, _, err := item.ParseHead(e.Commit); err == nil {
		return []Entry{e, entryOf(c, e.Commit, e.head())}
	}
	return []Entry{e}
}

// Repack writes an export of unpacked versions, each with its entry's age. A large one's entry must have its Body.
func Repack(w io.Writer, incidentID string, versions iter.Seq2[Entry, *item.Sealed]) error {
	if err := writeFirstLine(w, incidentID); err != nil {
		return err
	}
	for e, s := range versions {
		err := writeRecord(w, e.head(), s.Bytes)
		if err == nil && s.IsLarge() {
			err = repackChunks(w, s, e.Body)
		}
		if err != nil {
			return err
		}
	}
	return writeEnd(w)
}
