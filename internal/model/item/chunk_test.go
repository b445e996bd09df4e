package item

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func FuzzList(f *testing.F) {
	list := List{Chunks: []Chunk{ChunkOf(make([]byte, MaxBodyBytes)), ChunkOf([]byte("rest"))}}
	f.Add(list.Encode(), list.Size())
	f.Add(list.Encode()[:30], list.Size())
	f.Add([]byte{255, 255}, 0)
	f.Fuzz(func(t *testing.T, b []byte, size int) {
		if l, ok := ParseList(b, size); ok && (l.Size() != size || !bytes.Equal(l.Encode(), b) || len(l.Chunks) > size/MinChunkBytes+1) {
			t.Errorf("%x parsed as %d chunks of %d bytes", b, len(l.Chunks), l.Size())
		}
	})
}

func TestAChunksNameFixesItsBytes(t *testing.T) {
	part := []byte("some bytes")
	sound := Commit{Owner: "ada", Name: ChunkOf(part).Name(7), Version: ChunkVersion, Size: len(part), Digest: sha256.Sum256(part)}
	if of, c, ok := ParseChunkName(sound.Name); !ok || of != 7 || c != ChunkOf(part) || sound.Check() != nil || CheckName(sound.Name) == nil {
		t.Fatalf("%q is no chunk's name, or may be an item's", sound.Name)
	}
	for what, change := range map[string]func(*Commit){
		"bytes":   func(c *Commit) { c.Digest[0]++ },
		"size":    func(c *Commit) { c.Size++ },
		"version": func(c *Commit) { c.Version++ },
		"name":    func(c *Commit) { c.Name += "0" },
	} {
		c := sound
		if change(&c); c.Check() == nil {
			t.Errorf("it passes with other %s", what)
		}
	}
}
