package textfile

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// readRows returns the rows of a table of id, name and x as text, or the error.
func readRows(t *testing.T, name, content string) string {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Open(filepath.Join(dir, name), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var rows []string
	table := NewTable(file, []string{"id", "name", "x"})
	for table.Next() {
		rows = append(rows, fmt.Sprintf("%d|%s|%g", table.Int(0), table.Cell(1), table.Float(2)))
	}
	if err := table.Err(); err != nil {
		return strings.TrimPrefix(err.Error(), dir+string(filepath.Separator))
	}
	return strings.Join(rows, " ")
}

func TestEverySpellingGivesTheSameRows(t *testing.T) {
	const clean = "id,name,x\n1,Küste,2.5\n12000,b,-1234.5\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"clean":      clean,
		"windows":    "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"old mac":    strings.ReplaceAll(clean, "\n", "\r"),
		"utf-16":     utf16,
		"german":     "sep=;\nid;name;x\n1;Küste;2,5\n12000,00;b;-1.234,5\n;;\n",
		"french":     "id;name;x\n1;Küste;2,5\n12\u202f000;b;−1 234,5",
		"grouped":    "id,name,x\n1.0,Küste,2.5\n\"12,000\",\"b\",\"-1,234.50\"\n",
		"typed":      "Exercise, day 2\n\n ID , Name , X \n# first\n1, Küste, 2.5\n\n12000, \"b\", -1234.5,\n",
		"rearranged": "note,x,name,id\n\"two\nlines\",2.5,Küste,1\n#7,-1234.5,b,12000\n",
	} {
		if got, want := readRows(t, "t.csv", content), "1|Küste|2.5 12000|b|-1234.5"; got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for content, want := range map[string]string{
		"":                                  "t.csv:1: want a header row of id,name,x",
		"title\nid,name\n":                  "t.csv:2: no column is called x",
		"id,name,x,x\n":                     "t.csv:1: two columns are called x",
		"id,name,x\n1,a,2\n#DIV/0!,a,2\n":   `t.csv:3: id is "#DIV/0!"`,
		"id,name,x\n1,a,NaN\n":              `t.csv:2: x is "NaN"`,
		"id,name,x\n1.5,a,2\n":              `t.csv:2: id is "1.5"; want a whole number`,
		"id,name,x\n1,a,2,5\n":              "t.csv:2: 4 cells under a header of 3",
		"id,name,x\n1,\"a,2\n2,b,3\n":       "t.csv:2: a stray or unclosed quote",
		"id;name;x\n12.000;a;2\n":           `t.csv:2: id is "12.000"; its mark could stand for thousands`,
		"id;name;x\n1;a;1,234\n":            `t.csv:2: x is "1,234"; its mark could stand for thousands`,
		"id,name,x\r\n\r\n1.23E+05,a,2\r\n": `t.csv:3: id is "1.23E+05"; a spreadsheet's scientific format drops digits`,
	} {
		if got := readRows(t, "t.csv", content); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %s, want %s", content, got, want)
		}
	}
}

func TestACutShortArchiveIsAnError(t *testing.T) {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	fmt.Fprint(w, "id,name,x\n"+strings.Repeat("1,a,2\n", 3))
	w.Close()
	if got := readRows(t, "t.csv.gz", zipped.String()); got != "1|a|2 1|a|2 1|a|2" {
		t.Errorf("whole: got %s", got)
	}
	if got := readRows(t, "t.csv.gz", zipped.String()[:zipped.Len()-6]); !strings.Contains(got, "unexpected EOF") {
		t.Errorf("cut short: got %s", got)
	}
}
