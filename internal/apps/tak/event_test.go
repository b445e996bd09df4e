package tak

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// Whatever is taken can be stored, read back as it was, and served as one event.
func FuzzEvents(f *testing.F) {
	f.Add([]byte(marker("gate", "a &amp; b\r\n", time.Now()) + report("phone", "Medic")))
	f.Add([]byte(eventText("x", "t-x-d-d", time.Now(), `<link uid="gate"/><marti><dest uid="a"/></marti><![CDATA[<]]>`)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for e, err := range cot.Events(bytes.NewReader(stream)) {
			if err == nil {
				expectWhole(t, e)
			}
		}
	})
}

func expectWhole(t *testing.T, e event) {
	if stored, err := cot.Parse(e.Bytes()); err != nil || !stored.Says(e) {
		t.Fatalf("%s is stored as something else: %v", e.Bytes(), err)
	}
	if served := (clock{}).served(newEntry(e, "ada", 0), time.Time{}).Bytes(); bytes.Count(served, []byte("</event>")) != 1 {
		t.Fatalf("it is served as %s", served)
	}
}

func TestRealEventsAreTaken(t *testing.T) {
	paths := must(filepath.Glob("../../../../shared/samples/cot/*.xml"))
	if len(paths) == 0 {
		t.Skip("the samples are not beside this checkout")
	}
	for _, path := range paths {
		if e, err := cot.Parse(must(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v", path, err)
		} else {
			expectWhole(t, e)
		}
	}
}
