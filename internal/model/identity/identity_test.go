package identity

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/cairn/internal/model/item"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var note = item.Commit{Name: "note", Type: "text/plain", Version: 7, Ancestry: []item.Ancestor{{Line: 1, Last: 2}}, Mark: 3}

func TestNoByteOfAVersionCanChange(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	owner, reader := must(incident.Enroll("a", rand.Reader)), must(incident.Enroll("b", rand.Reader))
	sealed := owner.Seal(note, []byte("gas leak"))
	if err := reader.Verify(must(item.Parse(sealed.Bytes))); err != nil {
		t.Fatal(err)
	}
	for at := range sealed.Bytes {
		changed := bytes.Clone(sealed.Bytes)
		changed[at] ^= 1
		if s, err := item.Parse(changed); err == nil && reader.Verify(s) == nil {
			t.Errorf("byte %d is not covered", at)
		}
	}
}

func TestOnlyTheOwnerMakesAVersion(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	owner, forger := must(incident.Enroll("a", rand.Reader)), must(incident.Enroll("b", rand.Reader))
	stranger := must(must(NewIncident("flood", rand.Reader)).Enroll("a", rand.Reader))
	forger.Device = owner.Device
	for _, id := range []*Identity{forger, stranger} {
		if err := owner.Verify(id.Seal(note, nil)); !errors.Is(err, ErrNotEnrolled) {
			t.Errorf("a version in another's name: %v", err)
		}
	}
	forged := forger.Seal(note, nil)
	forged.PublicKey, forged.Certificate = publicOf(owner.key), owner.certificate
	if err := owner.Verify(forged); !errors.Is(err, ErrBadSignature) {
		t.Errorf("a version with a borrowed certificate: %v", err)
	}
}

func TestKeyFiles(t *testing.T) {
	dir := t.TempDir()
	a, b := filepath.Join(dir, "a.json"), filepath.Join(dir, "b.json")
	incident := must(NewIncident("flood", rand.Reader))
	if err := incident.Save(dir); err != nil {
		t.Fatal(err)
	}
	enrolled := must(EnrollInto(dir, "a", a, rand.Reader))
	if err := must(NewIncident("fire", rand.Reader)).Save(dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("saving over an incident: %v", err)
	}
	if _, err := EnrollInto(dir, "a", b, rand.Reader); !errors.Is(err, ErrTaken) {
		t.Errorf("enrolling a name twice: %v", err)
	}
	if _, err := EnrollInto(dir, "b", a, rand.Reader); !errors.Is(err, fs.ErrExist) {
		t.Errorf("enrolling over a file: %v", err)
	}
	must(EnrollInto(dir, "b", b, rand.Reader)) // neither refusal used up the name or the file

	loaded := must(Load(a))
	if err := must(Load(b)).Verify(loaded.Seal(note, nil)); err != nil || loaded.RadioKey != enrolled.RadioKey || loaded.IncidentID != incident.ID {
		t.Errorf("the loaded identity differs: %v", err)
	}
	for _, path := range []string{a, filepath.Join(dir, incidentFileName)} {
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
	text := must(os.ReadFile(a))
	if err := os.WriteFile(b, append([]byte("\ufeff"), text...), 0o600); err != nil || must(Load(b)).Device != "a" {
		t.Errorf("a file with a byte-order mark was misread: %v", err)
	}
	for _, bad := range [][]byte{text[:50], bytes.Replace(text, []byte(`"a"`), []byte(`"c"`), 1), must(os.ReadFile(filepath.Join(dir, incidentFileName)))} {
		if err := os.WriteFile(b, bad, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(b); err == nil {
			t.Errorf("loaded %s", bad)
		}
	}
}

func TestTheMemoIsBounded(t *testing.T) {
	id := must(must(NewIncident("flood", rand.Reader)).Enroll("a", rand.Reader))
	id.passed = newMemo(4)
	for n := range 20 {
		if err := id.Verify(id.Seal(note, []byte{byte(n)})); err != nil {
			t.Fatal(err)
		}
	}
	if kept := len(id.passed.newer) + len(id.passed.older); kept > 8 {
		t.Errorf("%d checks are kept", kept)
	}
}
