package item

import (
	"regexp"
	"strings"
)

// boardName matches the board's victims, hazards and worksites.
var boardName = regexp.MustCompile(`(?i)^records?/[a-z]+/`)

// The beginnings of the names of TAK's events, chat and packages, and of the type of an event that says when it was made.
const (
	eventPrefix, chatPrefix, packagePrefix = "tak/", "tak-chat/", "tak-packages/"
	datedEventType                         = "application/cot+xml;t="
)

// InPicture reports whether a name is a record's, a follow-up's or a TAK event's. Such items overrule each other across owners, so without
// any one of them an earlier state may pass for the present one. The picture is therefore never filtered, by site or by an order to retire.
func InPicture(name string) bool {
	_, _, follows := Followed(name)
	return follows || beginsPicture(name)
}

func beginsPicture(prefix string) bool {
	return strings.HasPrefix(prefix, eventPrefix) || IsOnBoard(prefix)
}

// IsOnBoard reports whether a name is a record's, or that of a follow-up to one.
func IsOnBoard(name string) bool {
	return name != "" && name[0]|0x20 == 'r' && boardName.MatchString(name)
}

// GoesEverywhere reports whether every site hears of every version of a name: the picture, and the rest of what TAK's clients send.
func GoesEverywhere(name string) bool { return InPicture(name) || AllGoEverywhere(name) }

// AllGoEverywhere reports whether that holds for any name with a prefix.
func AllGoEverywhere(prefix string) bool {
	return beginsPicture(prefix) || strings.HasPrefix(prefix, chatPrefix) || strings.HasPrefix(prefix, packagePrefix)
}

// IsEvent reports whether a version is a TAK event, which a program may also save under a name of its own.
func IsEvent(name, storedType string) bool {
	return strings.HasPrefix(name, eventPrefix) || strings.HasPrefix(MediaType(storedType), datedEventType)
}

// packageName matches the start that a TAK package's name shares with its mark, which says whether searches list it.
var packageName = regexp.MustCompile(`^` + packagePrefix + `[0-9a-f]{64}`)

// PackageMark returns the name of a package's mark, which is its own for a mark. It is empty for any other name.
func PackageMark(name string) string {
	if !strings.HasPrefix(name, packagePrefix) {
		return ""
	}
	return packageName.FindString(name)
}

// IsPackageMark reports whether a name is such a mark's. A package without it passes for a public one.
func IsPackageMark(name string) bool { return name != "" && PackageMark(name) == name }
