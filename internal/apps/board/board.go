// Package board says what victims, hazards and worksites are as records, and has the one rule for their status.
// The API applies it, and the commands and the page show the result.
//
// A status is a follow-up whose label is one of its kind's statuses. The rule is:
//
//  1. The last such follow-up counts, or else the body's status, or else the kind's first. An edit of the
//     record undoes no follow-up, but marks it as from before the last edit.
//  2. A follow-up replaces those that its writer had seen, which "; saw=" in its content type names.
//     One that does not say is taken to have seen all that are older.
//  3. A follow-up that was not seen gives way only to a later step onward, and only if it was no step back and
//     the ages tell the order. Otherwise the record is disputed, and has the status that leaves more to do.
//  4. A step back is a dispute too, unless its type names the status that it corrects, as "; over=evacuated".
//     Cancelling is such a step once a victim is more than reported. Neither takes back a status that its
//     writer had not seen, so while the body is out of reach a cancellation that does not name the body's
//     status leaves the status unknown.
//  5. A deletion takes back only its owner's words. If another device has given a status, the record stays
//     until that is the kind's last, and is disputed while there is something to do. If a new record takes
//     its ID, both are listed.
package board

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

const (
	// MaxBytes is far more than a form gives, and keeps a board of thousands small.
	MaxBytes  = 32_000
	maxPeople = 100_000
)

// Kinds are all that there are.
var Kinds = schema.Kinds

// ErrTooLarge can be told from the catalog, so such a body is not fetched.
var ErrTooLarge = fmt.Errorf("it has over %d bytes", MaxBytes)

// KindOf reports whether an item of this name is a record.
func KindOf(name string) (kind schema.Kind, id string, isRecord bool) {
	if _, _, follows := item.Followed(name); follows {
		return schema.Kind{}, "", false
	}
	return schema.KindUnder(name)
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
	fields.Sector, fields.Status = item.Look(strings.ToUpper(strings.TrimSpace(fields.Sector))), cmp.Or(schema.StatusWord(fields.Status), kind.Statuses[0])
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
