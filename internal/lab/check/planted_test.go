package check

import (
	"encoding/json"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

const (
	search      = "lab search --seeds 200 --jobs 2"
	midSearch   = "lab search --seeds 600 --jobs 2"
	longSearch  = "lab search --seeds 2000 --jobs 2"
	orderSearch = "lab search --seeds 200 --jobs 2 --order"
	busyReaders = "lab sim small --crews 2 --seconds 180 --measure-from 0 --read-rate 600 --out run"
	tightBudget = "lab sim small --crews 2 --seconds 90 --measure-from 0 --budget 8000000 --out run" // the search's budgets hold every item
)

// plantedBugs are built into the real node, one at a time. Each is a statement
// that goes at the top of a function.
var plantedBugs = []struct {
	name                string
	pkg, function, code string
	want                rule
	run                 string
}{
	{"acknowledge before the backup", "core/write/writing", "stepPlacing", `if t.sealed != nil { wr.settle(t.write); return }`, ackedEarly, search},
	{"skip an fsync", "storage/store", "syncDir", `return nil`, letGoEarly, search},
	{"skip a body's fsync", "storage/disk/fake", "SyncEach", `return nil`, letGoEarly, search},
	{"ignore the floor", "core", "Read", `r.Min = 0`, belowFloor, search},
	{"mix two versions' pieces", "core/transport/transfer", "deliver", `
		if i, ok := t.Store.Find(s.Key()); ok {
			held, _ := t.Store.Held(i)
			if old, err := t.Store.Get(i, held.Version); err == nil {
				s, _ = item.Parse(append([]byte{}, s.Bytes...))
				copy(s.Stored[:len(s.Stored)/2], old.Stored)
			}
		}`, neverWritten, search},
	{"evict a backup", "core/cache", "evictable", `_, ok := c.store.Held(i); return ok && !c.own(i)`, letGoEarly, search},
	{"never replace a lost backup", "core/replica/holding", "needsTwo", `return false`, aloneAtEnd, search},
	{"drop a displaced body", "core/replica/holding", "Apply", `if fate == history.Displaced { fate = history.Spent }`, displacedLost, search},
	{"leave a displaced body on one disk", "core/replica/holding", "needsTwo", `return s.shelf.current(b)`, displacedAlone, longSearch},
	{"leave the higher number on top", "core/write/order", "Resolve", `for n := range saved { saved[n].Ticket, saved[n].Trust = nil, history.SetBack }`, latestNotOnTop, midSearch},
	{"erase nothing under a deletion", "core/replica/holding", "letGo", `if s.Store.Entry(b.Index).Deleted && b.Role != store.Copy { s.Apply(b, history.Displaced); return }`, notErased, search},
	{"date a write from its second signing", "core/write/writing", "signAgain", `top.At = wr.Now`, wrongAge, longSearch},
	{"take a repeat for a new write", "core/write/writing", "Write", `r.IdempotencyKey = ""`, latestNotOnTop, search},
	{"let every repeat go over the tip", "core/write/order", "place", `return later`, savedOverLater, search},
	{"flag no conflict", "core/write/order", "prove", `return earlier`, conflictUntold, midSearch},
	{"erase what a write does not name", "core/write/writing", "mayErase", `return true`, erasedUnnamed, orderSearch},
	{"forget what a write has replaced", "model/history", "Outlives", `return false`, needlessConflict, search},
	{"stop the news", "core/catalog/news", "HearNotices", `return`, stillServing, search},
	{"hear no want", "core/transport/exchange", "HearWants", `return`, starved, busyReaders},
	{"overrun the budget by a tenth", "core", "assemble", `n.config.BudgetBytes += n.config.BudgetBytes / 10`, overBudget, tightBudget},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	longtest.Only(t, "builds the node once for each bug")
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			overlay, binary := plant(t, dir, bug.pkg, bug.function, bug.code), filepath.Join(dir, "cairn")
			if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "example.com/cairn/cmd/cairn").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			run := exec.Command(binary, strings.Fields(bug.run)...)
			run.Dir = dir
			out, err := run.CombinedOutput()
			if want := string(bug.want.promise) + "/" + bug.want.name; err == nil || !strings.Contains(string(out), want) {
				t.Errorf("no %s (%v) in: %.3000s", want, err, out)
			}
		})
	}
}

// plant writes a go build overlay in which a function of a package starts with the code.
func plant(t *testing.T, dir, pkg, function, code string) (overlay string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	folder, err := filepath.Abs(filepath.Join("..", "..", pkg))
	must(err)
	sources, err := build.ImportDir(folder, 0)
	must(err)
	for _, name := range sources.GoFiles {
		path := filepath.Join(folder, name)
		text, err := os.ReadFile(path)
		must(err)
		file, err := parser.ParseFile(token.NewFileSet(), path, text, 0)
		must(err)
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && f.Name.Name == function {
				changed, overlay := filepath.Join(dir, name), filepath.Join(dir, "overlay.json")
				must(os.WriteFile(changed, slices.Insert(text, int(f.Body.Lbrace-file.FileStart)+1, []byte("{"+code+"};")...), 0o600))
				mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
				must(err)
				must(os.WriteFile(overlay, mapping, 0o600))
				return overlay
			}
		}
	}
	t.Fatalf("package %s no longer has a function %s: move the bug to where that logic went", pkg, function)
	return ""
}
