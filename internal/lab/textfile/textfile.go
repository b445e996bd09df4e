// Package textfile reads the text files that people bring to the lab, as lines
// or as a table, and words errors as "file:line: cause".
package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxLineBytes  = 1 << 30 // BonnMotion puts a device's whole route on one line
	bufferBytes   = 1 << 16
	progressEvery = 700 * time.Millisecond
)

// File is an open text file, read either by Scan or as an io.Reader.
type File struct {
	*bufio.Reader
	Path string
	Line int // of the last Scan, from 1

	file  *os.File
	lines *bufio.Scanner
}

// Open opens a file of UTF-8, or of UTF-16 with a byte-order mark, and unpacks
// it if its name ends in .gz. While reading is slow it reports to progress.
func Open(path string, progress io.Writer) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	var raw io.Reader = &meter{file: file, out: progress, last: time.Now()}
	if strings.HasSuffix(strings.ToLower(path), ".gz") {
		if raw, err = gzip.NewReader(bufio.NewReaderSize(raw, bufferBytes)); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: not a gzip file: %w", path, err), file.Close())
		}
	}
	text := transform.NewReader(raw, unicode.BOMOverride(transform.Nop))
	f := &File{Reader: bufio.NewReaderSize(text, bufferBytes), Path: path, file: file}
	f.lines = bufio.NewScanner(f.Reader)
	f.lines.Buffer(make([]byte, bufferBytes), maxLineBytes)
	f.lines.Split(splitLines)
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Scan moves to the next line, and returns false at the end or on an error.
func (f *File) Scan() bool {
	if !f.lines.Scan() || f.lines.Err() != nil { // the last line of a failed read is cut short
		return false
	}
	f.Line++
	return true
}

// Bytes returns the current line, valid until the next Scan.
func (f *File) Bytes() []byte { return f.lines.Bytes() }

// Err returns the error that stopped Scan, if any.
func (f *File) Err() error {
	if err := f.lines.Err(); err != nil {
		return fmt.Errorf("%s:%d: cannot read on: %w", f.Path, f.Line+1, err)
	}
	return nil
}

// Errorf returns an error about the current line.
func (f *File) Errorf(format string, args ...any) error {
	return ErrorAt(f.Path, f.Line, fmt.Errorf(format, args...))
}

// ErrorAt names the file and line of a cause.
func ErrorAt(path string, line int, cause error) error {
	return fmt.Errorf("%s:%d: %w", path, line, cause)
}

// splitLines is bufio.ScanLines that also ends a line at a lone CR, as Excel for the Mac does.
func splitLines(data []byte, atEOF bool) (int, []byte, error) {
	advance, line, err := bufio.ScanLines(data, atEOF)
	if advance == 0 {
		line = bytes.TrimSuffix(data, []byte("\r"))
	}
	if i := bytes.IndexByte(line, '\r'); i >= 0 {
		return i + 1, line[:i], nil
	}
	if advance == 0 {
		return 0, nil, err
	}
	return advance, line, err
}

// meter reports how much of a file has been read.
type meter struct {
	file *os.File
	out  io.Writer
	last time.Time
	done int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.file.Read(p)
	m.done += int64(n)
	if time.Since(m.last) > progressEvery {
		m.last = time.Now()
		if info, err := m.file.Stat(); err == nil && info.Size() > 0 {
			fmt.Fprintf(m.out, "reading %s: %d%%\n", m.file.Name(), 100*m.done/info.Size())
		}
	}
	return n, err
}
