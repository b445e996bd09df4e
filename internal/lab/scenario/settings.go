package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/textfile"
)

const maxSettingsBytes = 1 << 20

// settingError is a setting that is out of range.
type settingError struct {
	key, want string
	value     any
}

func (e settingError) Error() string { return fmt.Sprintf("%s is %v; want %s", e.key, e.value, e.want) }

func (s Settings) check() error {
	r := s.Radio
	for _, rule := range []struct {
		holds bool
		settingError
	}{
		{utf8.ValidString(s.Name) && !strings.ContainsFunc(s.Name, unicode.IsControl), settingError{"name", "text with no control characters", fmt.Sprintf("%q", s.Name)}},
		{s.Seconds >= 1 && s.Seconds <= mobility.MaxSeconds, settingError{"seconds", "1 second to a year", s.Seconds}},
		{s.MeasureFromS >= 0 && s.MeasureFromS < s.Seconds, settingError{"measure_from_s", fmt.Sprintf("0 or more, and less than the run's %d seconds", s.Seconds), s.MeasureFromS}},
		{s.CopyBudgetBytes > 0, settingError{"copy_budget_bytes", "1 or more", s.CopyBudgetBytes}},
		{s.ReadDeadlineMs >= 1 && s.ReadDeadlineMs <= 600_000, settingError{"read_deadline_ms", "1 to 600000", s.ReadDeadlineMs}},
		{s.Packs == 0 || s.Packs >= 1 && s.Packs <= 50, settingError{"packs", "1 to 50", s.Packs}},
		{s.SyncMs >= 0 && s.SyncMs <= 60_000, settingError{"sync_ms", "0 to 60000", s.SyncMs}},
		{s.LAN == LAN{} || s.LAN.BitsPerS >= minLinkBitsPerS, settingError{"lan", fmt.Sprintf("bits_per_s of %d or more", minLinkBitsPerS), s.LAN.BitsPerS}},
		{s.LAN.RoundTripMs >= 0 && s.LAN.RoundTripMs <= int(maxLinkRoundTrip.Milliseconds()), settingError{"round_trip_ms", fmt.Sprint("0 to ", maxLinkRoundTrip.Milliseconds()), s.LAN.RoundTripMs}},
		{r.BitsPerS >= 1000 && r.BitsPerS <= 1e9, settingError{"bits_per_s", "1000 to 1000000000", r.BitsPerS}},
		{r.UnicastBitsPerS == 0 || r.UnicastBitsPerS >= 1000 && r.UnicastBitsPerS <= 1e9, settingError{"unicast_bits_per_s", "1000 to 1000000000", r.UnicastBitsPerS}},
		{r.BackoffSlots >= 1 && r.BackoffSlots <= 1024, settingError{"backoff_slots", "1 to 1024", r.BackoffSlots}},
		{r.RangeM > 0 && r.RangeM <= 1e6, settingError{"range_m", "more than 0, up to 1000000", r.RangeM}},
		{r.SenseRangeM >= 0 && r.SenseRangeM <= 1e7, settingError{"sense_range_m", "0 to 10000000", r.SenseRangeM}},
		{r.Loss >= 0 && r.Loss <= 1, settingError{"loss", "a share from 0 to 1", r.Loss}},
		{r.Fade >= 0 && r.Fade <= 0.5, settingError{"fade", "a share from 0 to 0.5", r.Fade}},
		{r.PositionErrorM <= 1e4, settingError{"position_error_m", "up to 10000", r.PositionErrorM}},
	} {
		if !rule.holds {
			return rule.settingError
		}
	}
	return nil
}

// Strings are matched first, so that what they hold is left alone.
var (
	comments  = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|//[^\r\n]*|#[^\r\n]*|/\*(?s:.*?)\*/`)
	looseJSON = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|,\s*[}\]]|-?\d+\.0+\b(?:[eE])?`)
)

// strictJSON takes out comments, trailing commas and the ".0" of whole numbers,
// and keeps every line where it was.
func strictJSON(text []byte) []byte {
	text = comments.ReplaceAllFunc(text, func(match []byte) []byte {
		if match[0] == '"' {
			return match
		}
		return bytes.Repeat([]byte("\n"), bytes.Count(match, []byte("\n")))
	})
	return looseJSON.ReplaceAllFunc(text, func(match []byte) []byte {
		switch {
		case match[0] == ',':
			return match[1:]
		case match[len(match)-1] == '0':
			return match[:bytes.IndexByte(match, '.')]
		}
		return match
	})
}

// readSettings reads scenario.json. Only seconds has no default.
func readSettings(path string, warnings io.Writer) (Settings, error) {
	file, err := textfile.Open(path, io.Discard)
	if err != nil {
		return Settings{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxSettingsBytes))
	if err != nil {
		return Settings{}, fmt.Errorf("%s: %w", path, err)
	}
	text = strictJSON(text)
	at := func(offset int, cause error) error {
		return textfile.ErrorAt(path, 1+bytes.Count(text[:min(max(offset, 0), len(text))], []byte("\n")), cause)
	}
	if !utf8.Valid(text) {
		return Settings{}, at(bytes.IndexRune(text, utf8.RuneError), errors.New("not UTF-8; save the file as UTF-8"))
	}

	s := DefaultSettings(filepath.Base(filepath.Dir(path)), 0)
	decoder := json.NewDecoder(bytes.NewReader(text))
	if err = decoder.Decode(&s); err == nil {
		if end := int(decoder.InputOffset()); len(bytes.TrimSpace(text[end:])) > 0 {
			return s, at(end, errors.New("there is more after the closing brace"))
		}
		// An unknown key may be a misspelling of a setting that would silently take its default.
		unknown, unset := compareKeys(text, reflect.TypeOf(s))
		for _, key := range unknown {
			offset := bytes.Index(text, []byte(`"`+key+`"`))
			if len(unset) > 0 {
				return s, at(offset, fmt.Errorf("there is no setting %q here; remove it, or also set %s", key, strings.Join(unset, ", ")))
			}
			fmt.Fprintln(warnings, at(offset, fmt.Errorf("%q is not a setting and is left out", key)))
		}
		s.Name = strings.TrimSpace(s.Name)
		err = s.check()
	}
	switch err := err.(type) {
	case nil:
		return s, nil
	case settingError:
		return s, at(bytes.Index(text, []byte(`"`+err.key+`"`)), err)
	case *json.SyntaxError:
		return s, at(int(err.Offset), err)
	case *json.UnmarshalTypeError:
		return s, at(int(err.Offset), fmt.Errorf("%s is a JSON %s; want %s", err.Field, err.Value, kindOf(err)))
	}
	return s, at(len(text), errors.New("the file ends before its closing brace"))
}

// compareKeys lists the keys of a JSON object that a struct lacks, and the reverse.
func compareKeys(object []byte, of reflect.Type) (unknown, unset []string) {
	var values map[string]json.RawMessage
	_ = json.Unmarshal(object, &values) // it has been decoded into the struct already
	keys := slices.Sorted(maps.Keys(values))
	for field := range of.Fields() {
		name, _, optional := strings.Cut(field.Tag.Get("json"), ",")
		i := slices.IndexFunc(keys, func(key string) bool { return strings.EqualFold(key, name) })
		if i < 0 {
			if !optional {
				unset = append(unset, name)
			}
			continue
		}
		if field.Type.Kind() == reflect.Struct {
			innerUnknown, innerUnset := compareKeys(values[keys[i]], field.Type)
			unknown, unset = append(unknown, innerUnknown...), append(unset, innerUnset...)
		}
		keys = slices.Delete(keys, i, i+1)
	}
	return append(unknown, keys...), unset
}

func kindOf(err *json.UnmarshalTypeError) string {
	switch kind := err.Type.Kind().String(); kind {
	case "string":
		return "text in quotes"
	case "bool":
		return "true or false, with no quotes"
	case "struct":
		return "an object in braces"
	case "float64":
		return "a number with no quotes"
	}
	return "a whole number in plain digits, with no quotes"
}
