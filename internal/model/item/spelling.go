package item

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// IsASCII reports whether text has only one Unicode form that anybody types.
func IsASCII(text string) bool {
	for at := range len(text) {
		if text[at] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// Look returns the one form (NFC) of all the spellings that look like text.
func Look(text string) string {
	if IsASCII(text) {
		return text
	}
	return norm.NFC.String(text)
}

// Fold returns the form in which a search compares text: without case, ligatures or full-width letters.
func Fold(text string) string {
	if IsASCII(text) {
		return strings.ToLower(text)
	}
	return norm.NFKC.String(cases.Fold().String(norm.NFKC.String(text)))
}
