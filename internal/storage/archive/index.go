package archive

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// An unpacked export has its index twice: exactly, and in a form that a spreadsheet may open and save again without harm.
const (
	IndexName = "index.json"
	sheetName = "index.csv"
)

// maxEntryBytes is several times what an entry can need. An index is read an entry at a time, however large it is.
const maxEntryBytes = 64 << 10

// ReadIndex yields the entries of the index that Unpack wrote. It ends with the first error.
func ReadIndex(folder *os.Root) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		file, err := OpenFile(folder, IndexName)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer file.Close()
		if n, err := decodeIndex(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), yield); err != nil {
			yield(Entry{}, fmt.Errorf("%s is damaged at entry %d: %w", IndexName, n+1, err))
		}
	}
}

func decodeIndex(text io.Reader, yield func(Entry, error) bool) (n int, err error) {
	limited := &io.LimitedReader{R: text, N: maxEntryBytes}
	defer func() {
		if err != nil && limited.N == 0 {
			err = fmt.Errorf("it has more than %d bytes", maxEntryBytes)
		}
	}()
	decoder := json.NewDecoder(limited)
	if start, err := decoder.Token(); start != json.Delim('[') {
		return n, cmp.Or(err, errors.New("it is no list"))
	}
	for ; decoder.More(); n++ {
		var e Entry
		if err := cmp.Or(decoder.Decode(&e), e.check()); err != nil || !yield(e, nil) {
			return n, err
		}
		limited.N = maxEntryBytes
	}
	if _, err := decoder.Token(); err != nil {
		return n, fmt.Errorf("it is cut short (%w)", err)
	}
	if _, err := decoder.Token(); err != io.EOF || limited.N == 0 {
		return n, errors.New("something follows the list")
	}
	return n, nil
}

// FindFile returns the name that a file of an unpacked export has now. A copy by way of a Mac changes its Unicode form.
func FindFile(folder *os.Root, name string) (_ string, found bool) {
	for _, form := range []string{name, norm.NFD.String(name), norm.NFC.String(name)} {
		if _, err := folder.Stat(form); !errors.Is(err, fs.ErrNotExist) { // opening it reports any other failure
			return form, true
		}
	}
	return name, false
}

// OpenFile opens such a file. It refuses a pipe or the like, which might never end.
func OpenFile(folder *os.Root, name string) (*os.File, error) {
	name, _ = FindFile(folder, name)
	if info, err := folder.Stat(name); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is no ordinary file", name)
	}
	return folder.Open(name)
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
	if e.AgeAtLeast {
		e.Written += " or earlier"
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
