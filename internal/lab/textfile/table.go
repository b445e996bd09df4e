package textfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	separators    = ",;\t|"
	maxTitleLines = 50  // above the header
	maxCellLines  = 100 // in one quoted cell
)

// Table reads a CSV file by column name. It finds the header below any title,
// takes the separator from it, and skips empty rows and # comments. The first
// error sticks: it ends Next, and Err returns it.
type Table struct {
	// Ragged leaves a row with more cells than the header to the caller.
	Ragged bool

	header    []string
	file      *File
	names     []string
	spellings [][]string
	places    []int // of each named column in a row; -1 if it is absent
	separator byte
	cells     [][]byte
	err       error
}

// NewTable reads up to the header. Columns are then known by their index in
// names; those not listed as optional must be there, and others are ignored.
// A name such as "latitude|lat" lists other spellings, the best first.
func NewTable(file *File, names []string, optional ...string) *Table {
	t := &Table{file: file}
	for _, name := range names {
		spellings := strings.Split(name, "|")
		t.names, t.spellings = append(t.names, spellings[0]), append(t.spellings, spellings)
	}
	isOptional := func(name string) bool { return slices.Contains(optional, name) }
	var closest []string
	closestLine := 1
	for file.Line < maxTitleLines && file.Scan() {
		for _, t.separator = range []byte(separators) {
			if t.split(file.Bytes()) != nil {
				continue
			}
			missing := slices.DeleteFunc(t.findColumns(), isOptional)
			if len(missing) == 0 {
				return t
			}
			if closest == nil || len(missing) < len(closest) {
				closest, closestLine = missing, file.Line
			}
			t.err = nil
		}
	}
	if t.err = file.Err(); t.err == nil {
		needed := slices.DeleteFunc(slices.Clone(t.names), isOptional)
		cause := fmt.Errorf("want a header row of %s", strings.Join(needed, ","))
		if len(closest) > 0 && len(closest) < len(needed) {
			cause = fmt.Errorf("no column is called %s; %w", strings.Join(closest, " or "), cause)
		}
		t.err = ErrorAt(file.Path, closestLine, cause)
	}
	return t
}

// findColumns takes the current row as the header.
func (t *Table) findColumns() (missing []string) {
	t.places, t.header = t.places[:0], nil
	for _, cell := range t.cells {
		t.header = append(t.header, heading(cell))
	}
	for i, spellings := range t.spellings {
		place := t.findColumn(spellings)
		if t.places = append(t.places, place); place < 0 {
			missing = append(missing, t.names[i])
		}
	}
	return missing
}

func heading(cell []byte) string { return strings.ToLower(string(bytes.Trim(cell, "# \t\u00a0"))) }

func (t *Table) findColumn(spellings []string) int {
	for _, name := range spellings {
		if place := slices.Index(t.header, name); place >= 0 {
			if slices.Contains(t.header[place+1:], name) {
				t.Failf("two columns are called %s", name)
			}
			return place
		}
	}
	return -1
}

// Heading returns what the file calls a column, in lower case, or "" if it lacks it.
func (t *Table) Heading(column int) string {
	if column >= len(t.places) || t.places[column] < 0 {
		return ""
	}
	return t.header[t.places[column]]
}

// Others returns the headings of the columns that were not asked for.
func (t *Table) Others() (headings []string) {
	for place, name := range t.header {
		if name != "" && !slices.Contains(t.places, place) {
			headings = append(headings, name)
		}
	}
	return headings
}

// Next moves to the next row, and returns false at the end or after an error.
func (t *Table) Next() bool {
	for t.err == nil && t.file.Scan() {
		line := t.file.Bytes()
		if t.isComment(line) {
			continue
		}
		if err := t.split(line); err != nil {
			t.splitAcrossLines(line)
		}
		if !t.Ragged {
			t.CheckWidth()
		}
		if t.err == nil && slices.ContainsFunc(t.cells, filled) {
			return true
		}
	}
	return false
}

func filled(cell []byte) bool { return len(bytes.TrimSpace(cell)) > 0 }

// CheckWidth fails a row that has more cells than the header.
func (t *Table) CheckWidth() {
	if width := len(t.header); len(t.cells) > width && slices.ContainsFunc(t.cells[width:], filled) {
		t.Failf("%d cells under a header of %d; put quotes round a value that holds %q", len(t.cells), width, t.separator)
	}
}

// DropFirst moves the current row one cell to the left.
func (t *Table) DropFirst() { t.cells = slices.Delete(t.cells, 0, 1) }

// failedCell matches what a spreadsheet shows instead of a number, such as #DIV/0!, #N/A or ####.
var failedCell = regexp.MustCompile(`^(#[\p{Lu}/0¡¿]+[!?]?|##+)"?\s*[` + separators + `]`)

// isComment is false if the first column is not the usual one, since that may hold text.
func (t *Table) isComment(line []byte) bool {
	for len(line) > 0 && (line[0] == ' ' || line[0] == '"') {
		line = line[1:]
	}
	return len(line) > 0 && line[0] == '#' && t.places[0] == 0 && !failedCell.Match(line)
}

// split cuts a row into cells. Rows without quotes, of which a file may have
// millions, are cut in place.
func (t *Table) split(line []byte) error {
	t.cells = t.cells[:0]
	start := 0
	for i, c := range line {
		if c == t.separator {
			t.cells, start = append(t.cells, line[start:i]), i+1
		} else if c == '"' {
			return t.splitQuoted(line)
		}
	}
	t.cells = append(t.cells, line[start:])
	return nil
}

func (t *Table) splitQuoted(line []byte) error {
	reader := csv.NewReader(bytes.NewReader(bytes.TrimRight(line, " ")))
	reader.Comma, reader.TrimLeadingSpace = rune(t.separator), t.separator != '\t'
	cells, err := reader.Read()
	t.cells = t.cells[:0]
	for _, cell := range cells {
		t.cells = append(t.cells, []byte(cell))
	}
	return err
}

// splitAcrossLines reads on to the end of a quoted cell that holds line breaks.
func (t *Table) splitAcrossLines(line []byte) {
	first, row := t.file.Line, slices.Clone(line)
	for t.file.Line < first+maxCellLines && t.file.Scan() {
		if row = append(append(row, '\n'), t.file.Bytes()...); t.split(row) == nil {
			return
		}
	}
	t.err = ErrorAt(t.file.Path, first, fmt.Errorf(`a stray or unclosed quote; inside a quoted value write ""`))
}

// Cell returns a column of the current row, trimmed, valid until Next. It is
// empty if the row or the file lacks the column.
func (t *Table) Cell(column int) []byte {
	if place := t.places[column]; place >= 0 && place < len(t.cells) {
		return bytes.TrimSpace(t.cells[place])
	}
	return nil
}

// Word returns the index of the word in a column, whatever its case.
func (t *Table) Word(column int, words []string) int {
	cell := t.Cell(column)
	for i, word := range words {
		if string(cell) == word || strings.EqualFold(string(cell), word) {
			return i
		}
	}
	t.Failf("%s is %.40q; want one of %s", t.names[column], cell, strings.Join(words, ", "))
	return 0
}

// Bool returns a column that says yes or no.
func (t *Table) Bool(column int) bool {
	return t.Word(column, []string{"true", "false", "yes", "no", "1", "0", "y", "n", "t", "f"})%2 == 0
}

// Line returns the line number of the current row.
func (t *Table) Line() int { return t.file.Line }

// Failf records an error about the current row, unless there is one already.
func (t *Table) Failf(format string, args ...any) {
	if t.err == nil {
		t.err = t.file.Errorf(format, args...)
	}
}

// Check records err, if it is not nil, and reports whether the table is free of errors.
func (t *Table) Check(err error) bool {
	if err != nil {
		t.Failf("%w", err)
	}
	return t.err == nil
}

// Err returns the first error.
func (t *Table) Err() error {
	if t.err != nil {
		return t.err
	}
	return t.file.Err()
}
