package cut

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func cutUp(t *testing.T, r io.Reader) (list item.List, joined []byte, err error) {
	list, err = Body(r, func(_ item.Chunk, part []byte) error {
		joined = append(joined, part...)
		return nil
	})
	if _, ok := item.ParseList(list.Encode(), len(joined)); err == nil && !ok {
		t.Errorf("the list of %d bytes does not parse", len(joined))
	}
	return list, joined, err
}

func TestChunksAddUpToTheirBody(t *testing.T) {
	for _, body := range [][]byte{noise.Bytes(item.MaxBodyBytes + 1), make([]byte, 1_000_000), bytes.Repeat([]byte{7}, 1_000_000)} {
		if _, joined, err := cutUp(t, iotest.HalfReader(bytes.NewReader(body))); err != nil || !bytes.Equal(joined, body) {
			t.Errorf("%d bytes came out as %d: %v", len(body), len(joined), err)
		}
	}
}

func TestAnInsertionChangesOnlyTheChunksAroundIt(t *testing.T) {
	body := noise.Bytes(2_000_000)
	before, _, _ := cutUp(t, bytes.NewReader(body))
	for at := 0; at < len(body); at += 400_001 {
		after, _, _ := cutUp(t, bytes.NewReader(slices.Insert(slices.Clone(body), at, 1, 2, 3)))
		if changed := slices.DeleteFunc(after.Chunks, func(c item.Chunk) bool { return slices.Contains(before.Chunks, c) }); len(changed) > 2 {
			t.Errorf("3 bytes at %d changed %d chunks", at, len(changed))
		}
	}
}

// A repeat is known by its list, so one that is sent across an upgrade must be cut alike.
func TestTheCutsNeverChange(t *testing.T) {
	list, _, _ := cutUp(t, bytes.NewReader(noise.Bytes(2_000_000)))
	if got := fmt.Sprintf("%d %.8x", len(list.Chunks), sha256.Sum256(list.Encode())); got != "24 9afbd4fd1b6a2a72" {
		t.Errorf("the list is %s", got)
	}
}

// endsOnce fails as an HTTP body does whose client has gone: once, and then as if it were whole.
type endsOnce struct{ failed bool }

func (e *endsOnce) Read([]byte) (int, error) {
	if e.failed {
		return 0, io.EOF
	}
	e.failed = true
	return 0, io.ErrUnexpectedEOF
}

func TestABodyThatIsCutShortFails(t *testing.T) {
	if _, _, err := cutUp(t, io.MultiReader(bytes.NewReader(noise.Bytes(500_000)), &endsOnce{})); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}
