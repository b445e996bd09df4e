package main

import (
	"bufio"
	"strings"
	"testing"

	"example.com/cairn/client"
)

func TestLsAndWatchShowALowerBoundAndAnExtent(t *testing.T) {
	it := client.Item{Owner: "ada", Name: "flood", AgeMs: 5000, AgeAtLeast: true, Extent: &client.Extent{South: 1, West: 2, North: 3, East: 4}}
	var listed, watched strings.Builder
	if printRows(bufio.NewWriter(&listed), []client.Item{it}, false) != nil || (&session{out: &watched}).printEvent(client.Event{Item: &it}) != nil {
		t.Fatal("nothing was printed")
	}
	for _, line := range []string{listed.String(), watched.String()} {
		if strings.Count(line, "at least") != 1 || !strings.Contains(line, "at least 5 s") || !strings.Contains(line, "covers 1,2,3,4") {
			t.Error(line)
		}
	}
}

func TestLsAndGetShowAGuessedAge(t *testing.T) {
	var listed strings.Builder
	if err := printRows(bufio.NewWriter(&listed), []client.Item{{Owner: "ada", Name: "flood", AgeGuessed: true}}, false); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{listed.String(), describeVersion(client.Version{AgeGuessed: true})} {
		if strings.Count(line, "perhaps") != 1 {
			t.Error(line)
		}
	}
}
