package main

import (
	"strings"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/knownbug"
)

func TestTheTableOfDisplacedVersionsMarksAGuessedAge(t *testing.T) {
	known := knownbug.Expect(t, 334, "is not marked")
	var table strings.Builder
	s := &session{out: &table}
	if err := s.listDisplaced([]client.Item{{Owner: "ada", Name: "cellar", Version: 1, AgeMs: 60_000, AgeGuessed: true}}); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(table.String(), "perhaps") {
		known.Errorf("the guessed age is not marked: %q", table.String())
	}
}
