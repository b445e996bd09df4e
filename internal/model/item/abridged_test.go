package item

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func sealedWith(t testing.TB, c Commit, body []byte) *Sealed {
	c.Size, c.Digest = len(body), sha256.Sum256(body)
	c.PublicKey[0], c.Certificate[63], c.Signature[0] = 1, 2, 3
	s, err := Join(c.Append(nil), body)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAnAbridgedCommitComesBackWhole(t *testing.T) {
	body := bytes.Repeat([]byte("map "), 100)
	for _, c := range []Commit{largestCommit(), {Owner: "ann", Name: "note", Version: 7}} {
		s := sealedWith(t, c, body)
		short := s.Abridge()
		back, err := short.Join(&Commit{Owner: c.Owner, Name: c.Name}, c.Version, s.Signer(), body)
		if err != nil || !bytes.Equal(back.Bytes, s.Bytes) {
			t.Errorf("%s came back as %+v: %v", c.Name, back, err)
		}
		if len(short) > len(s.Head())-SignerBytes-sha256.Size {
			t.Errorf("a commit of %d bytes still has %d", len(s.Head()), len(short))
		}
	}
}

func FuzzAbridged(f *testing.F) {
	body := []byte("body")
	s := sealedWith(f, Commit{Owner: "ann", Name: "note", Version: 7, Mark: 1}, body)
	f.Add([]byte(s.Abridge()))
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := Abridged(b).Join(&s.Commit, s.Version, s.Signer(), body); err == nil && (got.Key() != s.Key() || got.Version != s.Version) {
			t.Errorf("made version %d of %s", got.Version, got.Name)
		}
	})
}
