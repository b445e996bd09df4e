package client_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/client"
)

// Bug 1207.
func TestARecordThatIsRestoredOverALaterVersionKeepsItsFollowUpsThroughAnEdit(t *testing.T) {
	_, _, _, c := pairOf(t, nil)
	const name = "records/hazard/1"
	saved := client.WriteOptions{Wait: time.Minute}
	first := must(c.Put(t.Context(), name, []byte(`{"status": "cleared"}`), saved)).Version
	must(c.Put(t.Context(), name+"/@ada/active", nil, client.WriteOptions{Wait: time.Minute, Type: fmt.Sprint("text/plain; over=cleared; about=", first)}))
	must(c.Put(t.Context(), name, []byte("{}"), saved))
	must(c.Delete(t.Context(), name, saved))
	must(c.Put(t.Context(), name, []byte(`{"status": "cleared"}`), client.WriteOptions{Wait: time.Minute, SameAs: &client.SameAs{Version: first}, Restores: first, Age: time.Second}))
	status := func() string { return must(c.Record(t.Context(), "ada", name, 0)).Present.Status }
	if status() != "active" {
		t.Fatal("the restore has made it", status())
	}
	must(c.Put(t.Context(), name, []byte(`{"status": "cleared", "sector": "C"}`), saved))
	if status() != "active" {
		t.Errorf("the edit has made it %s", status())
	}
}
