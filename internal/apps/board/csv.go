package board

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/device/api/schema"
)

var columns = strings.Fields("kind id owner sector status status_by status_age_s doubts people triage note lat lon usng version")

const incomplete = "INCOMPLETE: its device may lack records and later statuses"

// WriteCSV gives each record a row. It starts with a byte order mark, without which spreadsheets misread UTF-8.
func WriteCSV(to io.Writer, board schema.Board) error {
	if _, err := io.WriteString(to, "\ufeff"); err != nil {
		return err
	}
	rows := [][]string{columns}
	for _, r := range board.Records {
		doubts := Doubts(r)
		if board.Behind { // in every row, since the file is passed on, sorted and filtered
			doubts = append(doubts, incomplete)
		}
		fields := cmp.Or(r.Fields, &schema.RecordFields{})
		var people, lat, lon, version string
		if fields.People != nil {
			people = strconv.Itoa(*fields.People)
		}
		if r.Place != nil {
			lat, lon, _ = strings.Cut(r.Place.String(), ",")
		}
		if r.Item != nil {
			version = fmt.Sprint(r.Item.Version)
		}
		rows = append(rows, []string{
			r.Kind, asText(r.ID), asText(r.Owner), asText(fields.Sector), r.Present.Status, asText(r.Present.By), fmt.Sprint(r.Present.AgeMs / 1000),
			asText(strings.Join(doubts, "; ")), people, asText(fields.Triage), asText(fields.Note), lat, lon, r.USNG, version,
		})
	}
	if board.Behind && len(board.Records) == 0 { // or it would say that there are none
		row := make([]string, len(columns))
		row[slices.Index(columns, "doubts")] = incomplete
		rows = append(rows, row)
	}
	return csv.NewWriter(to).WriteAll(rows)
}

// formula finds where a cell could start one. Some spreadsheets part a row at semicolons, tabs or line ends, whatever is quoted.
var formula = regexp.MustCompile(`(^|[;\t\r\n])((?:[\p{Z}"]|[^\P{C}\t\r\n])*[-=+@\x{ff0d}\x{ff1d}\x{ff0b}\x{ff20}])`)

// A spreadsheet takes what is numeric for a number, a date or a time, and shows only a plain number as it was written.
var (
	numeric     = regexp.MustCompile(`^\s*[.,]?[0-9][0-9.,:/\- ]*([eE][-+]?[0-9]+|%)?\s*$`)
	plainNumber = regexp.MustCompile(`^(0|[1-9][0-9]{0,10})$`)
)

// asText keeps a spreadsheet from taking a person's words for a formula, or 007 for 7.
func asText(words string) string {
	if numeric.MatchString(words) && !plainNumber.MatchString(words) {
		return "'" + words
	}
	return formula.ReplaceAllString(words, "$1'$2")
}

// Doubts says what a reader must know before relying on a record's row.
func Doubts(r schema.Record) (doubts []string) {
	for _, claim := range r.Disputes {
		doubts = append(doubts, fmt.Sprintf("DISPUTED: %s said %s", claim.By, claim.Status))
	}
	if r.Problem != nil {
		doubts = append(doubts, "NOT READ: "+r.Problem.Detail)
	}
	lost := r.Item != nil && r.Item.Revoked
	for _, doubt := range []struct {
		holds bool
		words string
	}{
		{r.Outdated, "OUTDATED: you have seen a word on its status that this device lacks"},
		{r.Present.BeforeEdit, "status from before the last edit"},
		{r.Present.AgeAtLeast || r.Present.AgeGuessed, "its age is not certain"},
		{r.Waiting, "in the outbox"},
		{r.Item != nil && r.Item.Conflict, "in conflict with another version"},
		{lost, "from a lost device"},
		{r.Present.Revoked && !lost, "status from a lost device"},
	} {
		if doubt.holds {
			doubts = append(doubts, doubt.words)
		}
	}
	return doubts
}
