package identity

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestEachGenerationSignsOneTierMoreThanTheLast(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	for generation := 1; generation <= 3; generation++ {
		path := filepath.Join(t.TempDir(), "ada.id")
		must(0, must(incident.Enroll("ada", rand.Reader)).Save(path))
		id, beyond := must(Load(path)), item.MaxUnsignedVersion+item.Version(generation)*tierSize
		for version, valid := range map[item.Version]bool{5: true, beyond - 1: true, beyond: false, item.MaxVersion: false} {
			if err := incident.Verify(id.Seal(item.Commit{Name: "note", Version: version}, nil)); (err == nil) != valid {
				t.Errorf("generation %d, version %d: %v", generation, version, err)
			}
		}
		must(incident.Revoke("ada"))
	}
}
