package cot

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Stamp returns the type for an event that a program writes as an item, which does not say what it replaces.
// Its device says that as it takes the write, since afterwards nobody can tell which words had been there:
//
//	TYPE;saw=ID.HOME.SEEN
//
// all are the device's words on the subject. The event replaces those with an earlier time. If it only repeats a word that stands,
// or if it is late, so that those may have come since it was made, it replaces just what its item's last version did.
func Stamp(e Event, owner, name, contentType string, all []Word, isLate bool) string {
	w := WordOf(e, owner, "").Named(name)
	last := slices.DeleteFunc(slices.Clone(all), func(old Word) bool { return old.Owner != owner || old.Name != name })
	isRepeat := len(last) > 0 && last[0].Says == w.Says && !IsReplaced(last[0], all)
	knew := func(old Word) bool {
		return IsReplaced(old, last) || !old.At.IsZero() && compareTimes(w, old) > 0 && (!isLate && !isRepeat || old.Says == w.Says)
	}
	stamped := fmt.Sprintf("%s;saw=%s.%s.", contentType, code(name, w.Says, w.At.UnixMilli()), w.home)
	if len(stamped) > maxTypeBytes {
		return contentType
	}
	return stamped + strings.Join(w.idsOf(all, knew, maxTypeBytes-len(stamped)), "")
}

// stampInType finds one beside a malformed parameter too, unlike package mime.
var stampInType = regexp.MustCompile(`;saw=([\w-]+)\.([\w-]+)\.([\w-]*)`)

func (w Word) withStamp(contentType string) Word {
	if parts := stampInType.FindStringSubmatch(contentType); parts != nil {
		w.id, w.home, w.seen, w.aware = parts[1], parts[2], splitIDs(parts[3]), true
	}
	return w
}
