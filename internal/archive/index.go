package archive

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/internal/api/schema"
)

// An unpacked export has its index twice: exactly, and in a form that a spreadsheet may open and save again without harm.
const (
	IndexName = "index.json"
	sheetName = "index.csv"
)

// Entry is one version in the index of an unpacked export.
type Entry struct {
	Owner   string        `json:"owner"`
	Name    string        `json:"name"`
	File    string        `json:"file,omitempty"` // within the folder; a deletion has none
	Version uint64        `json:"version"`
	Written string        `json:"written"` // in UTC, by the exporter's clock
	Type    string        `json:"type"`
	Place   *schema.Place `json:"place"`
	Bytes   int           `json:"bytes"`
	SHA256  string        `json:"sha256"`
	Deleted bool          `json:"deleted"`
	Revoked *bool         `json:"revoked"` // nil if signatures were not checked
}

// ReadIndex reads the index that Unpack wrote.
func ReadIndex(folder *os.Root) (index []Entry, err error) {
	file, err := folder.Open(IndexName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err == nil {
		err = json.Unmarshal(text, &index)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", IndexName, err)
	}
	return index, nil
}

func writeIndex(folder *os.Root, index []Entry) error {
	exact, err := json.MarshalIndent(index, "", "  ")
	if err != nil {
		return err
	}
	rows := [][]string{{"owner", "name", "file", "version", "written", "type", "lat", "lon", "bytes", "sha256", "deleted", "revoked"}}
	for _, e := range index {
		rows = append(rows, e.row())
	}
	sheet := bytes.NewBufferString("\ufeff") // or Excel does not read it as UTF-8
	return errors.Join(csv.NewWriter(sheet).WriteAll(rows), createFile(folder, IndexName, append(exact, '\n')), createFile(folder, sheetName, sheet.Bytes()))
}

func (e Entry) row() []string {
	var lat, lon, revoked string
	if e.Place != nil {
		lat, lon = strconv.FormatFloat(e.Place.Lat, 'f', -1, 64), strconv.FormatFloat(e.Place.Lon, 'f', -1, 64)
	}
	if e.Revoked != nil {
		revoked = strconv.FormatBool(*e.Revoked)
	}
	// A version has more digits than a spreadsheet keeps.
	return []string{
		asCell(e.Owner), asCell(e.Name), e.File, asCell(strconv.FormatUint(e.Version, 10)), e.Written, asCell(e.Type),
		lat, lon, strconv.Itoa(e.Bytes), e.SHA256, strconv.FormatBool(e.Deleted), revoked,
	}
}

var (
	// valueStart matches text that a spreadsheet may take for a formula, a number, a date or a truth value.
	valueStart = regexp.MustCompile(`(?i)^(\PL|(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*[-./, 0-9]+$)`)
	// In many countries a spreadsheet begins a new cell at a semicolon, quoted or not.
	laterFormula = regexp.MustCompile(`;([\s"]*[-=+@])`)
)

func asCell(text string) string {
	if valueStart.MatchString(text) {
		text = "'" + text
	}
	return laterFormula.ReplaceAllString(text, ";'$1")
}
