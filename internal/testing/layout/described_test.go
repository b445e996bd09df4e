package layout

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryPackageHasOneComment(t *testing.T) {
	for pkg, files := range load(t).packages {
		var comments []string
		for _, file := range files {
			if text := file.Doc.Text(); text != "" {
				comments = append(comments, text)
			}
		}
		name := files[0].Name.Name
		if len(comments) != 1 {
			t.Errorf("%s has %d package comments", pkg, len(comments))
		} else if name != "main" && !strings.HasPrefix(comments[0], "Package "+name+" ") {
			t.Errorf("the comment of %s does not begin with %q", pkg, "Package "+name)
		}
	}
}

func pages(t *testing.T) []string {
	t.Helper()
	paths, err := filepath.Glob(root + "/docs/*.md")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no pages in docs: %v", err)
	}
	return paths
}

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheReadmeListsEveryPage(t *testing.T) {
	readme := readText(t, root+"/README.md")
	for _, page := range pages(t) {
		if link := "(docs/" + filepath.Base(page) + ")"; !strings.Contains(readme, link) {
			t.Errorf("the README has no link %s", link)
		}
	}
}

func TestLinksLeadToFilesAndHeadings(t *testing.T) {
	localLink := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for _, page := range append(pages(t), root+"/README.md", root+"/CHANGELOG.md", root+"/journal/README.md") {
		for _, link := range localLink.FindAllStringSubmatch(readText(t, page), -1) {
			target, anchor := filepath.Join(filepath.Dir(page), cmp.Or(link[1], filepath.Base(page))), link[2]
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(anchors(readText(t, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func anchors(page string) (all []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(strings.ToLower(punctuation.ReplaceAllString(heading[1], "")), " ", "-"))
	}
	return all
}
