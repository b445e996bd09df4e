package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

const (
	root   = "../../.."
	module = "example.com/cairn/"
)

// project holds every package's files, tests aside, by folder.
type project struct {
	positions *token.FileSet
	packages  map[string][]*ast.File
}

var parseProject = sync.OnceValues(func() (*project, error) {
	p := &project{positions: token.NewFileSet(), packages: map[string][]*ast.File{}}
	return p, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && path != root && (name == "testdata" || name[0] == '.') {
			return filepath.SkipDir
		}
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(p.positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)
		folder := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), root+"/")
		p.packages[folder] = append(p.packages[folder], file)
		return err
	})
})

func load(t *testing.T) *project {
	t.Helper()
	p, err := parseProject()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func importPath(spec *ast.ImportSpec) string {
	path, _ := strconv.Unquote(spec.Path.Value) // the parser has checked it
	return path
}

// within reports whether a package is one of the patterns. "a/..." is a and all below it.
func within(pkg string, patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		tree, isTree := strings.CutSuffix(pattern, "/...")
		return pkg == tree || isTree && strings.HasPrefix(pkg, tree+"/")
	})
}

// internal turns "a b" into internal/a and internal/b.
func internal(names string) []string {
	folders := strings.Fields(names)
	for i := range folders {
		folders[i] = "internal/" + folders[i]
	}
	return folders
}
