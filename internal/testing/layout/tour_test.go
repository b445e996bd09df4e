package layout

import (
	"regexp"
	"strings"
	"testing"
)

func TestTheTourNamesFunctionsThatExist(t *testing.T) {
	// A row's first cell names a file, then functions in it, and then perhaps another file.
	rows := regexp.MustCompile("(?m)^\\| `[^|]+").FindAllString(readText(t, root+"/docs/code.md"), -1)
	if len(rows) == 0 {
		t.Fatal("the tour names no code")
	}
	for _, row := range rows {
		var file string
		for _, name := range regexp.MustCompile(`[\w/.]+`).FindAllString(row, -1) {
			if strings.HasSuffix(name, ".go") {
				file = name
			} else if !regexp.MustCompile(`(?m)^func (\(.*\) )?` + name + `\(`).MatchString(readText(t, root+"/internal/"+file)) {
				t.Errorf("%s has no function %s", file, name)
			}
		}
	}
}
