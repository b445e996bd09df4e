package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strings"
	"testing"
)

var (
	impurePackages = []string{"os/...", "net/...", "sync/...", "runtime/...", "log/...", "syscall", "context",
		"unsafe", "crypto/rand", "math/rand", "golang.org/x/sys/...", "golang.org/x/sync/..."}
	impureCalls = map[string][]string{
		"time":                             {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
		"fmt":                              {"Print", "Printf", "Println"},
		"hash/maphash":                     {"MakeSeed"},
		module + "internal/storage/disk":   {"Open"},
		module + "internal/model/identity": {"Load", "LoadIncident", "EnrollInto", "ReplaceInto", "RevokeInto"},
	}
	// All the rest of math/rand/v2 draws on the global source.
	seededRandomness = []string{"Rand", "Source", "PCG", "ChaCha8", "New", "NewPCG", "NewChaCha8"}
)

// impurities finds what would make a run depend on more than its inputs.
func impurities(file *ast.File) (found []ast.Node) {
	imported := map[string]string{}
	for _, spec := range file.Imports {
		name := path.Base(strings.TrimSuffix(importPath(spec), "/v2"))
		if spec.Name != nil {
			name = spec.Name.Name
		}
		imported[name] = importPath(spec)
		if within(importPath(spec), impurePackages) {
			found = append(found, spec)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.ChanType:
			found = append(found, node)
		case *ast.SelectorExpr:
			if left, ok := node.X.(*ast.Ident); ok {
				pkg, name := imported[left.Name], node.Sel.Name
				if slices.Contains(impureCalls[pkg], name) || pkg == "math/rand/v2" && !slices.Contains(seededRandomness, name) {
					found = append(found, node)
				}
			}
		}
	}
	return found
}

func TestTheLogicHasNoSocketsFilesClockGoroutinesOrGlobalRandomness(t *testing.T) {
	p := load(t)
	for _, pkg := range logic {
		for _, file := range p.packages[pkg] {
			for _, node := range impurities(file) {
				t.Errorf("%s: the node's logic must get this from its driver", p.positions.Position(node.Pos()))
			}
		}
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	for source, want := range map[string]int{
		`import "os"`:                                           1,
		`import "sync/atomic"`:                                  1,
		`import clock "time"; var t = clock.Now()`:              1,
		`import "math/rand/v2"; var n = rand.IntN(3)`:           1,
		`func f() { go f() }`:                                   1,
		`import "time"; var d time.Duration`:                    0,
		`import "math/rand/v2"; var r *rand.Rand = rand.New(s)`: 0,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; "+source, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(impurities(file)); got != want {
			t.Errorf("%s: %d impurities, want %d", source, got, want)
		}
	}
}
