package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

func TestNoByteOfAListCanChange(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	reader, revocation := must(incident.Enroll("a", rand.Reader)), must(incident.Revoke("b"))
	must(reader.ParseRevocation(revocation.Bytes, revocation.RadioKey[:]))
	for at := range revocation.Bytes {
		changed := bytes.Clone(revocation.Bytes)
		changed[at] ^= 1
		if _, err := reader.ParseList(changed); err == nil {
			t.Errorf("byte %d is not covered", at)
		}
	}
	if _, err := reader.ParseRevocation(revocation.Bytes, reader.RadioKey[:]); err == nil {
		t.Error("the list goes with the old radio key")
	}
}

func TestAListIsTakenAndPassedOnWhateverALaterReleaseAddsToIt(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	reader, list := must(incident.Enroll("a", rand.Reader)), must(incident.Revoke("b", "c")).List
	var further wire.Writer
	further.Further(field.List("").With(120, "later").With(field.Must|120, ""))
	digest, entries := list.Bytes[:len(list.radioKeyDigest)], list.Bytes[len(list.radioKeyDigest):len(list.Bytes)-ed25519.SignatureSize]
	body := slices.Concat(digest, further, entries, further)
	later := append(body, ed25519.Sign(incident.key, listed(body))...)
	if got := must(reader.ParseList(later)); !slices.Equal(got.Revoked, list.Revoked) || !bytes.Equal(got.Bytes, later) {
		t.Errorf("it revokes %v", got.Revoked)
	}
}

func TestOnlyTheLatestGenerationIsValid(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	var ids []*Identity
	radioKeys := map[[32]byte]bool{}
	for generation := 1; generation <= 3; generation++ {
		ids = append(ids, must(incident.Enroll("a", rand.Reader)))
		for n, id := range ids {
			if id.Generation() != n+1 || id.RevokedBy(incident.Revocation.List) != (n+1 < generation) {
				t.Errorf("at generation %d, %s is judged wrongly", generation, id.FullName())
			}
		}
		radioKeys[must(incident.Revoke("a")).RadioKey] = true
	}
	if len(radioKeys) != len(ids) {
		t.Error("a radio key was used again")
	}
}

func TestAFullListIsRefusedAndKept(t *testing.T) {
	incident := must(NewIncident("flood", rand.Reader))
	var names []string
	for n := range 3700 {
		names = append(names, fmt.Sprintf("radio-%04d", n))
	}
	_, err := incident.Revoke(names...)
	for n := len(names); err == nil; n++ {
		_, err = incident.Revoke(fmt.Sprintf("radio-%04d", n))
	}
	if revoked := len(incident.Revocation.Revoked); !errors.Is(err, ErrListFull) || revoked != 3745 {
		t.Errorf("after %d names: %v", revoked, err)
	}
}

func TestARevocationSurvivesMailAndEditors(t *testing.T) {
	incident, path := must(NewIncident("flood", rand.Reader)), filepath.Join(t.TempDir(), "lost")
	reader, revocation := must(incident.Enroll("a", rand.Reader)), must(incident.Revoke("b"))
	if err := incident.SaveRevocation(path); err != nil {
		t.Fatal(err)
	}
	text := must(os.ReadFile(path))
	wide := must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text))
	for _, saved := range [][]byte{text, wide, bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))} {
		if got, err := reader.ReadRevocations(bytes.NewReader(saved)); err != nil || len(got) != 1 || got[0].RadioKey != revocation.RadioKey {
			t.Errorf("%q: %v", saved, err)
		}
	}
	if _, err := reader.ReadRevocations(bytes.NewReader(text[:len(text)/2])); err == nil || errors.Is(err, ErrNoRevocation) {
		t.Errorf("half a file: %v", err)
	}
}
