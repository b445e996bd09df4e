package api

import (
	"regexp"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
)

// Bug 3066.
func TestAWatchSaysResetOnceWhereItSkipsAndGoesOn(t *testing.T) {
	var stream strings.Builder
	err := writeEvents(&stream, node.Changes{Items: []core.Listed{{}, {Skips: true}, {Skips: true}}, Cursors: make([]core.Cursor, 3)})
	if got := strings.Join(regexp.MustCompile(`event: \w+`).FindAllString(stream.String(), -1), ", "); err != nil || got != "event: version, event: reset, event: version, event: version" {
		t.Errorf("%s: %v", got, err)
	}
}
