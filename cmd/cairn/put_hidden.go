package main

import (
	"path"
	"slices"
	"strings"
)

// hiddenNames are what systems and programs leave in a folder, unseen by whoever made it. They are in lower case, since
// FAT and NTFS take any. Only names can tell, because the mark that hides a file on Windows is lost in a copy or an archive.
var hiddenNames = []string{
	".*", "lost+found", "*~", "#*#", // Linux and its editors
	"$recycle.bin", "recycler", "system volume information", "found.[0-9][0-9][0-9]", // a drive of Windows
	"thumbs.db", "ehthumbs*.db", "desktop.ini", "*:zone.identifier", // any of its folders
	"~$*", "~*.tmp", // Office, beside an open file
	"*.sr.lock", "*.rd.lock", "*.wr.lock", "*.ed.lock", // ArcGIS, beside an open layer
	"*.crdownload", "*.part", "*.partial", // browsers, while a download is not whole
	"__macosx", "icon\r", "network trash folder", "temporary items", // macOS
	"lost.dir",                                                          // Android
	"@eadir", "#recycle", "#snapshot", "@recycle", "@recently-snapshot", // file servers
}

func isHidden(name string) bool {
	return slices.ContainsFunc(hiddenNames, func(pattern string) bool {
		matches, _ := path.Match(pattern, strings.ToLower(name)) // the patterns are sound
		return matches
	})
}
