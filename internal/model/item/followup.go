package item

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	followUpName = regexp.MustCompile(`(?s)^(.+)/@([^/]+)/[^/]+$`) // NAME/@OWNER/LABEL
	aboutInType  = regexp.MustCompile(`;\s*about=\d+`)
	sawInType    = regexp.MustCompile(`;\s*saw=[\w.-]+`)
	parameter    = regexp.MustCompile(`;\s*([\w-]+)=(?:"((?:[^"\\]|\\.)*)"|([^;\s]*))`)
)

// Followed returns the item that one of this name is a follow-up to, if it is one.
func Followed(followUp string) (owner, name string, ok bool) {
	if !strings.Contains(followUp, "/@") { // whole catalogs come by here
		return "", "", false
	}
	parts := followUpName.FindStringSubmatch(followUp)
	if parts == nil {
		return "", "", false
	}
	return parts[2], parts[1], true
}

// About returns the version that a follow-up's type says it is about. That is 0 for no record at all.
func About(contentType string) (_ Version, named bool) {
	about, _ := Parameter(contentType, "about")
	version, err := strconv.ParseUint(about, 10, 64)
	return Version(version), err == nil
}

// Parameter returns the value of one of a content type's. Unlike package mime, it finds it beside a malformed one.
func Parameter(contentType, name string) (value string, given bool) {
	for _, found := range parameter.FindAllStringSubmatch(contentType, -1) {
		if strings.EqualFold(found[1], name) {
			return found[2] + found[3], true
		}
	}
	return "", false
}

// WithoutAbout returns a follow-up's type without the version that it says it is about.
func WithoutAbout(contentType string) string { return aboutInType.ReplaceAllString(contentType, "") }

// WithoutSeen also leaves out the other follow-ups that it says its writer had seen.
func WithoutSeen(contentType string) string {
	return WithoutSaw(WithoutAbout(contentType))
}

// WithoutSaw leaves out only those.
func WithoutSaw(contentType string) string { return sawInType.ReplaceAllString(contentType, "") }
