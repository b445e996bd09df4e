package schema

import (
	"strings"
	"unicode"
)

// HasOneSpelling reports whether no other string looks like text. Unicode has
// doubles of three ASCII characters: the Kelvin sign, and two Greek marks.
func HasOneSpelling(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII || r == 'K' || r == ';' || r == '`' })
}
