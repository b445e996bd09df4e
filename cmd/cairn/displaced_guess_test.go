package main

import (
	"strings"
	"testing"

	"example.com/cairn/client"
)

func TestTheTableOfDisplacedVersionsMarksAGuessedAge(t *testing.T) {
	var table strings.Builder
	s := &session{out: &table}
	if err := s.listDisplaced([]client.Item{{Owner: "ada", Name: "cellar", Version: 1, AgeMs: 60_000, AgeGuessed: true}}); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(table.String(), "perhaps") {
		t.Errorf("the guessed age is not marked: %q", table.String())
	}
}
