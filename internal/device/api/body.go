package api

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"sort"
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// bodyOf returns a version's bytes. Those of a large one are read from the device as they are asked for.
func (s *Server) bodyOf(sealed *item.Sealed) *io.SectionReader {
	if sealed.IsLarge() {
		return s.chunked(sealed.Owner, sealed.Name, sealed.List())
	}
	return section(sealed.Body())
}

// bodyOfWrite does the same for a write of this device's.
func (s *Server) bodyOfWrite(write core.WriteRequest) *io.SectionReader {
	if write.LargeBytes > 0 {
		return s.chunked(s.device.Identity().Device, write.Name, write.List())
	}
	return section(write.Body)
}

func section(body []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))
}

func (s *Server) chunked(owner, name string, list item.List) *io.SectionReader {
	c := &chunked{device: s.device, owner: owner, name: name, chunks: list.Chunks, place: -1}
	var end int64
	for _, chunk := range list.Chunks {
		end += int64(chunk.Size())
		c.ends = append(c.ends, end)
	}
	return io.NewSectionReader(c, 0, end)
}

// chunked reads a large body by its list, so no later version can get into it. It keeps one chunk, and is for one reader.
type chunked struct {
	device      Device
	owner, name string
	chunks      []item.Chunk
	ends        []int64
	place       int
	part        []byte
}

func (c *chunked) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		place := sort.Search(len(c.ends), func(place int) bool { return c.ends[place] > at })
		if place == len(c.ends) {
			return n, io.EOF
		}
		if place != c.place {
			sealed, err := c.device.Chunk(c.owner, c.name, c.chunks[place])
			if err != nil {
				return n, err
			}
			c.place, c.part = place, sealed.Body()
		}
		n += copy(p[n:], c.part[len(c.part)-int(c.ends[place]-at):])
	}
	return n, nil
}

// sendBody answers with a body, or a part of one. If a chunk has gone meanwhile, the answer breaks off short of its length.
func sendBody(w http.ResponseWriter, r request, status int, storedType string, body *io.SectionReader) {
	w.Header().Set("Content-Type", cmp.Or(item.MediaType(storedType), "application/octet-stream"))
	w.Header().Set("Content-Length", strconv.FormatInt(body.Size(), 10))
	if w.WriteHeader(status); r.Method != http.MethodHead {
		_, _ = io.Copy(w, body)
	}
}
