package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"example.com/cairn/internal/model/item"
)

func readBodyArgument(s *session, name, file string) ([]byte, error) {
	if file != "-" {
		return readBodyFile(s.ctx, file)
	}
	// "cairn put map.png" is an easy slip, and must not blank the item.
	_, missing := os.Stat(name)
	slip := fmt.Errorf("the item's name comes first, then the file: cairn put %s %[1]s", name)
	if isTerminal(s.in) {
		if missing == nil {
			return nil, slip
		}
		fmt.Fprintln(s.log, "Type the body, and end it with Ctrl-D.")
	}
	body, err := unlessInterrupted(s.ctx, func() ([]byte, error) {
		if file, ok := s.in.(*os.File); ok {
			return readSettled(file, "the input")
		}
		return readStream(s.in, "the input")
	})
	if err == nil && len(body) == 0 && missing == nil {
		return nil, slip
	}
	return body, err
}

func readBodyFile(ctx context.Context, path string) ([]byte, error) {
	return unlessInterrupted(ctx, func() ([]byte, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return readSettled(file, path)
	})
}

// unlessInterrupted gives way to an interrupt, even if the read is of a pipe or of a card that has stalled.
func unlessInterrupted(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	var body []byte
	done := make(chan error, 1)
	go func() {
		var err error
		body, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return body, err
	case <-ctx.Done():
		return nil, errInterrupted
	}
}

// readSettled refuses a file whose bytes may not be all that its program has saved.
func readSettled(file *os.File, what string) ([]byte, error) {
	before, err := file.Stat()
	if err != nil || !before.Mode().IsRegular() {
		return readStream(file, what)
	}
	if err := checkDatabase(file); err != nil {
		return nil, err
	}
	body, err := readBody(file, what)
	if err != nil {
		return nil, err
	}
	after, err := file.Stat()
	if err == nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
		return nil, fmt.Errorf("%s changed while it was read; put it again once its program has saved it", what)
	}
	return body, err
}

func readBody(r io.Reader, what string) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r, item.MaxLargeBytes+1))
	if len(body) > item.MaxLargeBytes {
		return nil, fmt.Errorf("%s is too large: an item holds up to %d bytes, so shrink it or cut it into tiles", what, item.MaxLargeBytes)
	}
	return body, err
}
