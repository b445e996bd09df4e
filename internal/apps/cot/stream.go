package cot

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"time"
	"unicode"
	"unicode/utf8"
)

// quoteWait is how long a comment or CDATA may stay open once an event has begun inside it.
// Nothing else tells a text that quotes an event from a cut one, which would hold up all that follows.
const quoteWait = 3 * time.Second

const opening = "<event"

var (
	eventStart = regexp.MustCompile(opening + `[\s>/]`)

	errTooLong = fmt.Errorf("it has over %d bytes", MaxBytes)
	errCut     = errors.New("it is cut short")
	errNoEvent = errors.New("it is not one <event>")
)

// Events gives a stream's events until it ends. A bad one spoils no other.
// A caller that stops early must close the stream.
func Events(from io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		chunks, done := make(chan []byte), make(chan struct{})
		defer close(done)
		go pump(from, chunks, done)
		s := &stream{chunks: chunks}
		// Any site's page can make a browser post to a port on loopback, with events as the body.
		if s.fill(nil) == nil && s.data[0] < utf8.RuneSelf && unicode.IsLetter(rune(s.data[0])) {
			yield(Event{}, errors.New("the stream is not one of XML"))
			return
		}
		for s.skipSpace() {
			text, err := s.next()
			var e Event
			if text != nil {
				if e, err = Parse(text); err == nil && len(e.Bytes()) > MaxBytes {
					err = errTooLong
				}
			}
			if (text != nil || err != nil) && !yield(e, err) {
				return
			}
			if text == nil && err != nil {
				s.skipToEvent()
			}
		}
	}
}

func pump(from io.Reader, chunks chan<- []byte, done <-chan struct{}) {
	defer close(chunks)
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if n > 0 {
			select {
			case chunks <- bytes.Clone(buffer[:n]):
			case <-done:
				return
			}
		}
		if err != nil {
			return
		}
	}
}

// stream keeps what its decoder has read, so that it can go back to an event that began inside a cut one.
type stream struct {
	chunks <-chan []byte
	data   []byte
	read   int              // of data, by the decoder
	token  int              // where the token begins that it is in
	giveUp <-chan time.Time // once an event has begun inside that token
}

func (s *stream) fill(giveUp <-chan time.Time) error {
	select {
	case chunk, open := <-s.chunks:
		if s.data = append(s.data, chunk...); open {
			return nil
		}
	case <-giveUp:
	}
	return errCut
}

func (s *stream) ReadByte() (byte, error) {
	if s.read >= MaxBytes {
		return 0, errTooLong
	}
	if s.read == len(s.data) {
		if s.giveUp == nil && s.read > s.token && bytes.Contains(s.data[s.token+1:], []byte(opening)) {
			s.giveUp = time.After(quoteWait)
		}
		if err := s.fill(s.giveUp); err != nil {
			return 0, err
		}
	}
	s.read++
	return s.data[s.read-1], nil
}

// Read is only there for the decoder's signature. It uses ReadByte, and so takes no more than it needs.
func (s *stream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// next returns an event's text, or nil for a declaration or a comment. After an error it has passed only what cannot begin an event.
func (s *stream) next() (text []byte, _ error) {
	s.read = 0
	decoder := xml.NewDecoder(s)
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil } // this declaration is all that it will read
	for depth := 0; ; {
		s.token, s.giveUp = int(decoder.InputOffset()), nil
		token, err := decoder.Token()
		raw := s.data[s.token:decoder.InputOffset()]
		if _, broken := errors.AsType[*xml.SyntaxError](err); broken {
			err = fmt.Errorf("it is not XML in UTF-8, or is cut short: %w", err)
		}
		switch token.(type) {
		case xml.StartElement:
			if depth++; depth == 1 && !eventStart.Match(raw) {
				err = errNoEvent
			} else if depth > 1 && eventStart.Match(raw) {
				err = errCut
			}
		case xml.EndElement:
			depth--
		case xml.CharData:
			if depth == 0 {
				err = errNoEvent
			} else if eventStart.Match(raw) && bytes.Count(raw, []byte("<![CDATA[")) > 1 { // the next event's has closed it
				err = errCut
			}
		case xml.ProcInst, xml.Directive:
			if eventStart.Match(raw) {
				err = errCut
			}
		}
		if err != nil {
			s.data = s.data[max(s.token, 1):]
			return nil, err
		}
		if depth == 0 {
			if _, ended := token.(xml.EndElement); ended {
				text = s.data[:decoder.InputOffset()]
			}
			s.data = s.data[decoder.InputOffset():]
			return text, nil
		}
	}
}

// skipSpace reports whether anything else follows. It also skips the mark that some programs put ahead of UTF-8.
func (s *stream) skipSpace() bool {
	for {
		if s.data = bytes.TrimLeft(s.data, " \t\r\n\ufeff"); utf8.FullRune(s.data) {
			return true
		}
		if s.fill(nil) != nil {
			return false
		}
	}
}

func (s *stream) skipToEvent() {
	for {
		if at := eventStart.FindIndex(s.data); at != nil {
			s.data = s.data[at[0]:]
			return
		}
		if s.data = s.data[max(len(s.data)-len(opening), 0):]; s.fill(nil) != nil {
			s.data = nil
			return
		}
	}
}
