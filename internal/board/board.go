// Package board says what victims, hazards and worksites are as records, and has the one rule for their status.
// The API applies it, and the commands and the page show the result.
package board

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
)

const (
	// MaxBytes is far more than a form gives, and keeps a board of thousands small.
	MaxBytes  = 32_000
	maxPeople = 100_000
)

// Kinds are all that there are. A worksite's triage is INSARAG's.
var Kinds = []schema.Kind{
	{Name: "victim", Statuses: []string{"reported", "found", "extricated", "evacuated", cancelled}, Open: 3, Triages: []string{"immediate", "delayed", "minor", "dead"}},
	{Name: "hazard", Statuses: []string{"active", "contained", "cleared"}, Open: 2, Triages: []string{}},
	{Name: "worksite", Statuses: []string{"open", "working", "complete"}, Open: 2, Triages: []string{"A", "B", "C", "D"}},
}

// ErrTooLarge can be told from the catalog, so such a body is not fetched.
var ErrTooLarge = fmt.Errorf("it has over %d bytes", MaxBytes)

// NameHint is in every record's name, in some case.
const NameHint = "record"

// recordName forgives capitals and plurals, since a victim whose name is typed so must still be counted.
var recordName = regexp.MustCompile(`(?is)^` + NameHint + `s?/([a-z]+?)s?/(.+)$`)

// KindOf reports whether an item of this name is a record.
func KindOf(name string) (kind schema.Kind, id string, isRecord bool) {
	parts := recordName.FindStringSubmatch(name)
	if _, _, follows := item.Followed(name); parts != nil && !follows {
		for _, kind := range Kinds {
			if strings.EqualFold(parts[1], kind.Name) {
				return kind, parts[2], true
			}
		}
	}
	return schema.Kind{}, "", false
}

// HasPrefix reports whether a record's name starts so, as it is or as the manual spells it.
func HasPrefix(name, prefix string) bool {
	kind, id, _ := KindOf(name)
	return strings.HasPrefix(name, prefix) || strings.HasPrefix(schema.RecordPrefix+kind.Name+"/"+id, prefix)
}

// Parse reads a record's body. Its errors are for a person.
func Parse(kind schema.Kind, body []byte) (*schema.RecordFields, error) {
	if len(body) > MaxBytes {
		return nil, ErrTooLarge
	}
	var fields *schema.RecordFields
	err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), &fields)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		return nil, fmt.Errorf("its field %s cannot hold a %.20s", wrong.Field, wrong.Value)
	} else if err != nil || fields == nil {
		return nil, errors.New("it is not a JSON object")
	}
	fields.Sector, fields.Status = item.Look(strings.ToUpper(strings.TrimSpace(fields.Sector))), cmp.Or(statusWord(fields.Status), kind.Statuses[0])
	if err := CheckStatus(kind, fields.Status); err != nil {
		return nil, err
	}
	if fields.People != nil && (*fields.People < 0 || *fields.People > maxPeople) {
		return nil, fmt.Errorf("its people must be from 0 to %d", maxPeople)
	}
	return fields, nil
}

// CheckStatus refuses a word that is none of a kind's statuses.
func CheckStatus(kind schema.Kind, status string) error {
	if !slices.Contains(kind.Statuses, status) {
		return fmt.Errorf("a %s's status is one of %s, not %.40q", kind.Name, strings.Join(kind.Statuses, ", "), status)
	}
	return nil
}

// Sum counts records that have their status.
func Sum(records []schema.Record) schema.Board {
	board := schema.Board{Kinds: Kinds, Counts: []schema.Count{}, Records: append([]schema.Record{}, records...)}
	kindRank := func(name string) int {
		return slices.IndexFunc(Kinds, func(k schema.Kind) bool { return k.Name == name })
	}
	slices.SortStableFunc(board.Records, func(a, b schema.Record) int {
		return cmp.Or(kindRank(a.Kind)-kindRank(b.Kind), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Owner, b.Owner))
	})
	at := map[schema.Count]int{}
	for _, r := range board.Records {
		fields := cmp.Or(r.Fields, &schema.RecordFields{})
		cell := schema.Count{Kind: r.Kind, Sector: fields.Sector, Status: r.Present.Status}
		if _, begun := at[cell]; !begun {
			at[cell], board.Counts = len(board.Counts), append(board.Counts, cell)
		}
		count := &board.Counts[at[cell]]
		if count.Records++; fields.People != nil {
			count.People += *fields.People
		} else if r.Kind == "victim" {
			count.People++
		}
		if r.Present.BeforeEdit {
			count.BeforeEdit++
		}
		if r.Problem != nil && r.Problem.Reason == schema.ReasonBroken {
			board.Broken++
		} else if r.Problem != nil && (r.Problem.Reason != schema.ReasonDeleted || r.Present.Status == schema.StatusUnknown) {
			board.Missing++
		}
		board.Disputed += min(len(r.Disputes), 1)
	}
	slices.SortFunc(board.Counts, func(a, b schema.Count) int {
		statuses := Kinds[kindRank(a.Kind)].Statuses
		return cmp.Or(kindRank(a.Kind)-kindRank(b.Kind), cmp.Compare(a.Sector, b.Sector), slices.Index(statuses, a.Status)-slices.Index(statuses, b.Status))
	})
	return board
}
