package node

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
)

// Bug 1791.
func TestNoRequestWaitsForADeviceThatHasStopped(t *testing.T) {
	id := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("ada", rand.Reader))
	d := must(Open(Config{Identity: id, DataDir: t.TempDir(), BudgetBytes: core.DefaultBudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond}))
	defer d.Close()
	running, stop := context.WithCancel(t.Context())
	stop()
	must(0, d.Run(running, radio.None()))

	patience, giveUp := context.WithTimeout(t.Context(), 30*time.Second)
	defer giveUp()
	_, read := d.Read(patience, core.ReadRequest{Owner: "bo", Name: "map"})
	_, write := d.Write(patience, core.WriteRequest{Name: "map"})
	if read == nil || write == nil || patience.Err() != nil {
		t.Errorf("the read gave %v, and the write %v", read, write)
	}
}
