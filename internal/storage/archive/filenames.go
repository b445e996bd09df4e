package archive

import (
	"fmt"
	"path"
	"regexp"
	"strings"

	"example.com/cairn/internal/model/item"
)

const (
	itemsFolder = "items"
	// Within these, a whole path stays far below any system's limit.
	maxPartBytes, maxExtensionBytes = 100, 12
)

var (
	// unsafeInName matches what some disk, shell or spreadsheet would act on, and what hides a file or its extension.
	unsafeInName = regexp.MustCompile(`[<>:"\\|?*;$` + "`" + `\pC\p{Zl}\p{Zp}]|^[-. ~]|[. ]$|^$`)
	// deviceName matches what Windows takes for a device.
	deviceName = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[0-9¹²³]|lpt[0-9¹²³]) *(\.|$)`)

	// extensions let a file open with a click. Those of the system's own table differ from one machine to the next.
	extensions = map[string]string{
		"text/plain": ".txt", "text/csv": ".csv", "application/json": ".json", "application/geo+json": ".geojson",
		"application/pdf": ".pdf", "image/jpeg": ".jpg", "image/png": ".png", "image/webp": ".webp",
	}
)

// fileNames gives each version a path of its own, even on a disk that ignores case and Unicode form.
// It maps such a folded path to the part of an item's name whose folder it is, or to "/" for a file.
type fileNames map[string]string

const takenByFile = "/"

func (taken fileNames) choose(owner, name, mediaType string) string {
	chosen, parts := itemsFolder, strings.Split(owner+"/"+name, "/")
	for at, part := range parts {
		user, safe := part, safePart(part)
		if at == len(parts)-1 {
			if user = takenByFile; path.Ext(safe) == "" {
				essence, _, _ := strings.Cut(mediaType, ";")
				safe += extensions[essence]
			}
		}
		chosen = taken.claim(chosen, safe, user)
	}
	return chosen
}

func (taken fileNames) claim(folder, safe, user string) string {
	extension := path.Ext(safe)
	for candidate, n := safe, 2; ; n++ {
		folded := folder + "/" + item.Fold(strings.ToUpper(candidate))
		if other, used := taken[folded]; !used || other == user && user != takenByFile {
			taken[folded] = user
			return folder + "/" + candidate
		}
		candidate = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(safe, extension), n, extension)
	}
}

func safePart(part string) string {
	if extension := path.Ext(part); len(part) > maxPartBytes {
		if len(extension) > maxExtensionBytes {
			extension = ""
		}
		part = strings.ToValidUTF8(part[:maxPartBytes-len(extension)], "") + extension
	}
	if part = unsafeInName.ReplaceAllString(part, "_"); deviceName.MatchString(part) {
		return "_" + part
	}
	return part
}
