package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"os"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/cut"
)

// In a file, a large version's list is followed by a record for each of its chunks, in order.

var errLacksChunk = errors.New("a part of its body is missing or damaged")

func isChunk(sealed []byte) bool {
	c, _, err := item.ParseHead(sealed)
	return err == nil && c.IsChunk()
}

// writeChunks reports whether the device still had them all.
func writeChunks(w io.Writer, d Device, s *item.Sealed) (whole bool, _ error) {
	for _, c := range s.List().Chunks {
		chunk, err := d.Chunk(s.Owner, s.Name, c)
		if err != nil {
			return false, nil
		}
		if err := writeRecord(w, recordHead{}, chunk.Plain().Bytes); err != nil {
			return false, err
		}
	}
	return true, nil
}

// repackChunks cuts an unpacked body anew. Its chunks go unsigned, which only their owner accepts: it signs them again.
func repackChunks(w io.Writer, s *item.Sealed, body []byte) error {
	_, err := cut.Body(bytes.NewReader(body), func(c item.Chunk, part []byte) error {
		head := c.Commit(s.Key())
		head.Owner, head.Size, head.Digest = s.Owner, len(part), sha256.Sum256(part)
		return writeRecord(w, recordHead{}, append(head.Append(nil), part...))
	})
	return err
}

// signedPart returns what a commit signs of a body: that, or its list.
func signedPart(body, preview []byte) []byte {
	if len(body) <= item.MaxBodyBytes {
		return body
	}
	list, _ := cut.Body(bytes.NewReader(body), func(item.Chunk, []byte) error { return nil }) // neither can fail
	list.Preview = preview
	return list.Encode()
}

// assembly is the file of a large version, while its chunks are unpacked.
type assembly struct {
	Entry
	file *os.File
	sum  hash.Hash
	left []item.Chunk
}

// add writes a chunk, if it is the next. Its list has been checked, so its own signature adds nothing.
func (a *assembly) add(sealed []byte) error {
	s, err := item.Parse(sealed)
	if err != nil || len(a.left) == 0 || item.ChunkOf(s.Body()) != a.left[0] {
		return nil
	}
	a.left = a.left[1:]
	_, err = io.MultiWriter(a.file, a.sum).Write(s.Body())
	return err
}

// end closes the file, and removes it unless it is whole.
func (a *assembly) end(folder *os.Root) (whole bool, err error) {
	if a.SHA256, err = hex.EncodeToString(a.sum.Sum(nil)), a.file.Close(); len(a.left) > 0 {
		return false, errors.Join(err, folder.Remove(a.File))
	}
	return true, err
}
