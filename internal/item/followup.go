package item

import "regexp"

var (
	followUpName = regexp.MustCompile(`(?s)^(.+)/@([^/]+)/[^/]+$`) // NAME/@OWNER/LABEL
	aboutInType  = regexp.MustCompile(`;\s*about=\d+`)
)

// Followed returns the item that one of this name is a follow-up to, if it is one.
func Followed(followUp string) (owner, name string, ok bool) {
	parts := followUpName.FindStringSubmatch(followUp)
	if parts == nil {
		return "", "", false
	}
	return parts[2], parts[1], true
}

// WithoutAbout returns a follow-up's type without the version that it says it is about.
func WithoutAbout(contentType string) string { return aboutInType.ReplaceAllString(contentType, "") }
