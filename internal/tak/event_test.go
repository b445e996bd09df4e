package tak

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Whatever is taken can be stored, read back as it was, and served as one event.
func FuzzEvents(f *testing.F) {
	f.Add([]byte(marker("gate", "a &amp; b\r\n", time.Now()) + report("phone", "Medic")))
	f.Add([]byte(cot("x", "t-x-d-d", time.Now(), `<link uid="gate"/><marti><dest uid="a"/></marti><![CDATA[<]]>`)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for e, err := range events(bytes.NewReader(stream)) {
			if err == nil {
				expectWhole(t, e)
			}
		}
	})
}

func expectWhole(t *testing.T, e event) {
	if stored, err := parse(e.text()); err != nil || !stored.says(e) {
		t.Fatalf("%s is stored as something else: %v", e.text(), err)
	}
	if served := newEntry(e, "ada", 0).served(time.Now()); served != nil && bytes.Count(served, []byte(eventEnd)) != 1 {
		t.Fatalf("it is served as %s", served)
	}
}

func TestRealEventsAreTaken(t *testing.T) {
	paths := must(filepath.Glob("../../../shared/samples/cot/*.xml"))
	if len(paths) == 0 {
		t.Skip("the samples are not beside this checkout")
	}
	for _, path := range paths {
		if e, err := parse(must(os.ReadFile(path))); err != nil {
			t.Errorf("%s: %v", path, err)
		} else {
			expectWhole(t, e)
		}
	}
}

func TestDevicesAgreeInWhateverOrderItemsArrive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entries []*entry
		for _, owner := range []string{"ada", "bo", "cy"} {
			for _, second := range rapid.SliceOfNDistinct(rapid.Int64Range(1e9, 1e9+4), 1, 3, rapid.ID).Draw(t, "seconds") {
				entries = append(entries, newEntry(must(parse([]byte(marker("gate", owner, time.Unix(second, 0))))), owner, 0))
			}
		}
		p := newPicture()
		for _, e := range rapid.Permutation(entries).Draw(t, "order") {
			p.put(e)
		}
		if shown, _, _ := p.since(0); len(shown) != 1 || shown[0] != slices.MaxFunc(entries, compare) {
			t.Fatalf("it shows %v", shown)
		}
	})
}
