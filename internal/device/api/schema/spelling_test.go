package schema_test

import (
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.com/cairn/internal/device/api/schema"
)

func TestNoOtherCharacterLooksLikeOneThatHasOneSpelling(t *testing.T) {
	for r := rune(unicode.MaxASCII + 1); r <= unicode.MaxRune; r++ {
		if look := norm.NFC.String(string(r)); schema.HasOneSpelling(look) {
			t.Errorf("%U looks like %q", r, look)
		}
	}
}
