package whereabouts

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/internal/model/item"
)

var declaration = regexp.MustCompile(`^\s*<\?xml[^>]*?\sencoding\s*=\s*["']([^"']+)`)

// asDeclared gives a file in UTF-8, by its byte order mark or else its XML declaration.
func (l *layer) asDeclared(file io.Reader) io.Reader {
	text, declared := bufio.NewReader(file), encoding.Nop
	start, _ := text.Peek(text.Size()) // the next read meets any error again
	file = text
	if found := declaration.FindSubmatch(start); found != nil {
		switch named, name := charset.Lookup(string(found[1])); {
		case named == nil:
			l.misread = fmt.Errorf("its encoding %.40q is not known", found[1])
		case !strings.HasPrefix(name, "utf-"): // a declaration that can be read as it stands is not in UTF-16
			declared = named
			file = &declarationCheck{file: text, layer: l, label: string(found[1]), validator: transform.NewWriter(io.Discard, encoding.UTF8Validator)}
		}
	}
	return transform.NewReader(file, unicode.BOMOverride(declared.NewDecoder()))
}

// declarationCheck makes a layer partly broken if it declares another encoding and all of it is UTF-8, as after an editor has saved it.
// It is still read as declared.
type declarationCheck struct {
	file                 io.Reader
	layer                *layer
	label                string
	validator            io.WriteCloser
	invalid, beyondASCII bool
}

func (c *declarationCheck) Read(p []byte) (int, error) {
	n, err := c.file.Read(p)
	if !c.invalid {
		_, invalid := c.validator.Write(p[:n])
		c.invalid, c.beyondASCII = invalid != nil, c.beyondASCII || !item.IsASCII(string(p[:n]))
	}
	if err == io.EOF && c.beyondASCII && !c.invalid && c.validator.Close() == nil {
		c.layer.garbled = fmt.Errorf("it declares the encoding %.40q, but seems to be in UTF-8", c.label)
	}
	return n, err
}

// words returns a feature's text. Bytes that are no text stand out, and make the layer partly broken.
func (l *layer) words(text []byte) string {
	if !utf8.Valid(text) && l.garbled == nil {
		l.garbled = cmp.Or(l.misread, errors.New("it is not in UTF-8, and names no other encoding"))
	}
	return strings.TrimSpace(strings.ToValidUTF8(string(text), "\ufffd"))
}

// isProse reports whether an element holds a person's words, and so may have tags of HTML that are part of them.
func isProse(name string) bool {
	return textProperties[name] != "" || name == "value" || name == "simpledata" || name == "remarks"
}

// takeAsProse adds a tag to the text of the open element, unless that ends there.
func (m *markup) takeAsProse(kind html.TokenType, name string, tag []byte) (taken bool, _ error) {
	// A bare < starts a tag that runs to the end of the element.
	before, endsInTag := bytes.CutSuffix(tag, []byte("</"+m.prose+">"))
	switch {
	case kind == html.EndTagToken && name == m.prose:
		m.prose = ""
		return false, nil
	case isFeature(name) || name == m.root || name == "coordinates" || name == "point":
		m.garbled, m.prose = fmt.Errorf("a <%s> is not closed", m.prose), ""
		return false, nil
	case endsInTag:
		name, m.prose, m.text = m.prose, "", append(m.text, before...)
		return true, m.close(name)
	}
	m.keepText(tag)
	return true, nil
}

func (m *markup) keepText(text []byte) {
	if m.text = append(m.text, text...); len(m.text) > maxTokenBytes {
		m.text, m.garbled = m.text[:maxTokenBytes], fmt.Errorf("a text has over %d MB", maxTokenBytes>>20)
	}
}
