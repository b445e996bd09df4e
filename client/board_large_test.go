package client_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/client"
)

func TestABoardOfManyLongRecordsComesWhole(t *testing.T) { // bug 1352
	records := slices.Repeat([]client.Record{{Owner: "ada", Name: strings.Repeat("x", 30_000)}}, 1200)
	s := script(t, nil, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(client.Board{Records: records})
	})
	if got, err := s.Board(t.Context(), client.Selection{}, 0); err != nil || len(got.Records) != len(records) {
		t.Errorf("%d of %d records came: %v", len(got.Records), len(records), err)
	}
}
