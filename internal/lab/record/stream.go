package record

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// compressors bounds how many chunks of one file are being compressed at once.
const compressors = 8

// stream writes a table to a .csv.gz file as it grows. Each chunk becomes a gzip
// member of its own, so chunks compress in parallel and any gzip reads the file.
// The zero stream writes nothing.
type stream[Row any] struct {
	format  format[Row]
	file    *os.File
	chunks  int              // handed over so far
	members chan chan []byte // in the file's order
	done    chan error
}

func (s *stream[Row]) open(dir string, f format[Row]) error {
	file, err := os.Create(filepath.Join(dir, f.file))
	if err != nil {
		return err
	}
	*s = stream[Row]{format: f, file: file, members: make(chan chan []byte, compressors), done: make(chan error, 1)}
	go func() {
		_, err := file.Write(compress([]byte(f.header + "\n")))
		for member := range s.members {
			if data := <-member; err == nil {
				_, err = file.Write(data)
			}
		}
		s.done <- err
	}()
	return nil
}

// follow writes the table's last chunk if it has just become full.
func (s *stream[Row]) follow(t *Table[Row]) {
	if t.rows%chunkRows == 0 {
		s.finish(t)
	}
}

// finish writes all chunks that are left.
func (s *stream[Row]) finish(t *Table[Row]) {
	for ; s.file != nil && s.chunks < len(t.chunks); s.chunks++ {
		rows, member := t.chunks[s.chunks], make(chan []byte, 1)
		s.members <- member
		go func() {
			text := make(line, 0, len(rows)*96)
			for i := range rows {
				text = s.format.write(text, &rows[i])
				text[len(text)-1] = '\n'
			}
			member <- compress(text)
		}()
	}
}

func (s *stream[Row]) close() error {
	if s.file == nil {
		return nil
	}
	close(s.members)
	err := errors.Join(<-s.done, s.file.Close())
	s.file = nil
	return err
}

func save[Row any](dir string, f format[Row], t *Table[Row]) error {
	var s stream[Row]
	if err := s.open(dir, f); err != nil {
		return err
	}
	s.finish(t)
	return s.close()
}

var gzipWriters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, 2) // fails only for a level that does not exist
	return w
}}

func compress(text []byte) []byte {
	var out bytes.Buffer
	out.Grow(len(text) / 3)
	w := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(w)
	w.Reset(&out)
	// Writes to a bytes.Buffer cannot fail.
	w.Write(text)
	w.Close()
	return out.Bytes()
}
