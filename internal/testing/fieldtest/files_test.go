package fieldtest

import (
	"net/http"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

func TestIdleConnectionsLeaveANodeFilesToOpen(t *testing.T) {
	t.Parallel()
	f := newField(t, "prlimit")
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.restart("prlimit", "--nofile=1024:1024")
	ada.saves("note", "gas")
	for range 1100 {
		conn, err := ada.dial(t.Context(), "tcp", schema.DefaultAddress)
		f.check(err)
		defer conn.Close()
	}
	ada.expectSaid(ada.exitsWith(0, "get", "me/note"), "gas")
	if status, answer := ada.call("PUT", "/v1/items/me/note?wait=1m", "no gas"); status != http.StatusOK {
		t.Errorf("a write got %d %s", status, answer)
	}
}
