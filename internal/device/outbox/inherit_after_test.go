package outbox

import (
	"crypto/sha256"
	"testing"
)

func TestAWriteOfFormat3IsSavedOverTheWaitingDeletionThatItNames(t *testing.T) {
	d := newOwner(t)
	fill(d.data, "testdata/d3c70b5/data")
	fill(d.files, "testdata/d3c70b5/data/outbox") // whose deletion has dropped a new note
	content := []byte(`{"name":"wrong","idempotency_key":"again","after":"deletion","queued_unix_ms":1799401619940}` + "\nright")
	sum, name := sha256.Sum256(content), fileName(1799401619940, waiting)
	must(0, d.files.WriteFile(name, append(sum[:], content...)))
	must(0, d.files.Sync(name))
	must(0, d.files.SyncDir())
	d.restart()
	if d.meet(); d.says("wrong") != "right" {
		t.Errorf("%q were published, and %q refused", d.published, d.keys(true))
	}
}
