package archive

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

// exportNamed returns a file in which each item's body is its number.
func exportNamed(owner *identity.Identity, names []string) []byte {
	file := bytes.NewBufferString(magic + format + owner.IncidentID + "\n")
	for n, name := range names {
		sealed := owner.Seal(item.Commit{Name: name, Type: "text/plain", Version: 5}, fmt.Append(nil, "body ", n))
		_ = writeRecord(file, headOf(Age{}, time.Now()), sealed.Bytes) // a buffer takes everything
	}
	_ = writeEnd(file)
	return file.Bytes()
}

func newFolder(t *testing.T) *os.Root {
	folder, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	return folder
}

func readIndex(folder *os.Root) (index []Entry, _ error) {
	for e, err := range ReadIndex(folder) {
		if err != nil {
			return index, err
		}
		index = append(index, e)
	}
	return index, nil
}

// endless repeats a text, and counts how much of it has been read.
type endless struct {
	text string
	read int
}

func (r *endless) Read(p []byte) (int, error) {
	for at := range p {
		p[at] = r.text[(r.read+at)%len(r.text)]
	}
	r.read += len(p)
	return len(p), nil
}

func TestABadIndexIsRefusedWithoutBeingReadWhole(t *testing.T) {
	const entry = `{"owner": "ada", "name": "a"}`
	for start, rest := range map[string]string{
		"": " ", "[": "{},", "[ ": "[", `[{"name": "`: "x", `[{"more": [`: "0,", "[" + entry: " ", "[" + entry + "]": " ", "[" + entry + ",": "\x00", "{": `"a": 1,`,
	} {
		tail := &endless{text: rest}
		if _, err := decodeIndex(io.MultiReader(strings.NewReader(start), tail), func(Entry, error) bool { return true }); err == nil || tail.read > 2*maxEntryBytes {
			t.Errorf("%q and then %q: %v after %d bytes", start, rest, err, tail.read)
		}
	}
	for cut := range len(entry) + 2 {
		if _, err := decodeIndex(strings.NewReader(("[" + entry + "]")[:cut]), func(Entry, error) bool { return true }); err == nil {
			t.Errorf("a cut at byte %d was not noticed", cut)
		}
	}
}

func TestEveryNameGetsASafeFileOfItsOwn(t *testing.T) {
	owner := enroll(t, "-ada:")[0]
	awkward := rapid.SampledFrom([]string{
		"", ".", "..", "a", "A", "a.txt", "a (2).txt", "_", "é", "e\u0301", "CON", "nul.txt", "c:", `..\x`, "-rf", " ", "x.", "\u202egpj.exe", strings.Repeat("ü", 60),
	})
	name := rapid.Map(rapid.SliceOfN(awkward, 1, 3), func(parts []string) string { return strings.Join(parts, "/") })
	rapid.Check(t, func(r *rapid.T) {
		names := rapid.SliceOfN(rapid.OneOf(name, rapid.String()).Filter(func(name string) bool { return item.CheckName(name) == nil }), 1, 12).Draw(r, "names")
		folder := newFolder(t)
		_, err := Unpack(bytes.NewReader(exportNamed(owner, names)), folder, nil)
		index, indexErr := readIndex(folder)
		if err != nil || indexErr != nil || len(index) != len(names) {
			r.Fatal(err, indexErr, index)
		}
		onOtherDisks := map[string]bool{}
		for n, e := range index {
			if body, err := folder.ReadFile(e.File); e.Name != names[n] || string(body) != fmt.Sprint("body ", n) {
				r.Fatalf("%q is in %q as %q: %v", names[n], e.File, body, err)
			}
			if !filepath.IsLocal(e.File) || onOtherDisks[item.Fold(e.File)] || strings.ContainsAny(e.File, "\\:\u202e") {
				r.Fatalf("%q is in %q", e.Name, e.File)
			}
			for part := range strings.SplitSeq(e.File, "/") {
				if stem, _, _ := strings.Cut(part, "."); strings.Trim(part, ". ") != part || part[0] == '-' || stem == "CON" || stem == "nul" {
					r.Fatalf("%q is in %q", e.Name, e.File)
				}
			}
			onOtherDisks[item.Fold(e.File)] = true
		}
	})
}

func TestNamesStayTextInASpreadsheet(t *testing.T) {
	cells := [][2]string{
		{"=1+1", "'=1+1"}, {"+49 40", "'+49 40"}, {"-x", "'-x"}, {"@ada", "'@ada"}, {" =A1", "' =A1"}, {"＝A1", "'＝A1"}, {"007", "'007"},
		{"March 3", "'March 3"}, {"TRUE", "'TRUE"}, {"a;=A1", "a;'=A1"}, {`say "x", then`, `say "x", then`}, {"block7/Straße", "block7/Straße"},
	}
	var names []string
	for _, cell := range cells {
		names = append(names, cell[0])
	}
	folder := newFolder(t)
	if _, err := Unpack(bytes.NewReader(exportNamed(enroll(t, "=ada")[0], names)), folder, nil); err != nil {
		t.Fatal(err)
	}
	sheet, _ := folder.ReadFile(sheetName)
	rows, err := csv.NewReader(bytes.NewReader(sheet)).ReadAll()
	if err != nil || len(rows) != len(cells)+1 {
		t.Fatal(rows, err)
	}
	for n, row := range rows[1:] {
		if row[0] != "'=ada" || row[1] != cells[n][1] || strings.Contains(row[2], ";") {
			t.Errorf("%q has the row %q", names[n], row)
		}
	}
}

func TestADamagedExportUnpacksAsFarAsItIsWhole(t *testing.T) {
	export := exportNamed(enroll(t, "ada")[0], []string{"a", "b", "c", "d"})
	export = bytes.Replace(export[:len(export)-40], []byte("body 1"), []byte("body ?"), 1)
	folder := newFolder(t)
	got, err := Unpack(bytes.NewReader(export), folder, nil)
	if index, _ := readIndex(folder); !errors.Is(err, ErrBadFile) || got.Files != 2 || got.Refused != 1 || len(index) != 2 || index[1].Name != "c" {
		t.Errorf("unpacked %+v as %+v: %v", got, index, err)
	}
}
