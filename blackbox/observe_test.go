package blackbox

import (
	"slices"
	"strings"
	"testing"
)

func TestAnEventThatIsCutShortIsNoEvent(t *testing.T) {
	var heard []string
	readEvents(strings.NewReader("event: version\ndata: {bad\n\nevent: deleted\ndata: {\"na"), func(event string, data []byte) {
		heard = append(heard, event, string(data))
	})
	if !slices.Equal(heard, []string{"version", "{bad"}) {
		t.Errorf("heard %q", heard)
	}
}
