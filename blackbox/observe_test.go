package blackbox

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestOnlyABrokenConnectionExcusesAnEventThatIsCutShort(t *testing.T) {
	t.Parallel()
	for breaks, want := range map[bool][]string{true: {"version", "{bad"}, false: {"version", "{bad", "deleted", `{"na`}} {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, "event: version\ndata: {bad\n\nevent: deleted\ndata: {\"na")
			if w.(http.Flusher).Flush(); breaks {
				panic(http.ErrAbortHandler)
			}
		}))
		node.Config.Protocols = new(http.Protocols)
		node.Config.Protocols.SetUnencryptedHTTP2(true)
		node.Start()
		var heard []string
		newClient(&Record{}, []string{node.URL}, 0).watch(t.Context(), 0, "", func(event string, data []byte) {
			heard = append(heard, event, string(data))
		})
		if node.Close(); !slices.Equal(heard, want) {
			t.Errorf("heard %q, not %q", heard, want)
		}
	}
}
