package whereabouts

import (
	"encoding/json"
	"strings"
)

// gradeProperties may hold a building's damage. The first two are those of Copernicus EMS. The first with a known word counts.
var gradeProperties = []string{"damage_gra", "grading", "damage", "damage_level", "grade"}

// grades puts their words on one scale.
var grades = map[string]string{
	"destroyed": "destroyed", "completely destroyed": "destroyed", "collapsed": "destroyed",
	"major": "major", "major damage": "major", "highly damaged": "major", "severe damage": "major", "damaged": "major",
	"moderate": "moderate", "moderate damage": "moderate", "moderately damaged": "moderate",
	"minor": "minor", "minor damage": "minor", "negligible to slight damage": "minor", "affected": "minor",
	"possibly damaged": "possible", "possible damage": "possible",
	"not affected": "none", "unaffected": "none", "no damage": "none", "no visible damage": "none",
}

// Grade returns destroyed, major, moderate, minor, possible or none, or "" if a feature does not say.
func Grade(f *Feature) (grade string) {
	best := len(gradeProperties)
	for name, value := range f.Properties {
		for rank, known := range gradeProperties[:best] {
			if !strings.EqualFold(name, known) {
				continue
			}
			text, _ := value.(string)
			if raw, isJSON := value.(json.RawMessage); isJSON {
				_ = json.Unmarshal(raw, &text) // anything but a string is no grade
			}
			if found := grades[strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), "-", " "))]; found != "" {
				grade, best = found, rank
			}
		}
	}
	return grade
}
