package whereabouts

import (
	"archive/zip"
	"bytes"
	"fmt"
	"path"
	"strings"
	"sync"
)

// maxUnpackedBytes allows for KML that packs 60 to 1, as tables of attributes do.
const maxUnpackedBytes = 16 << 20

// unpacking lets one file at a time take many times its size in memory.
var unpacking sync.Mutex

// readKMZ takes every KML file of a zip archive, since the first may only link to the others.
func (l *layer) readKMZ(file []byte) (isLayer bool, _ error) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return bytes.Contains(file, []byte(".kml")), unreadableKMZ(err)
	}
	unpacking.Lock()
	defer unpacking.Unlock()
	// Members may share their packed bytes, so those count too. The reader holds each to the sizes that it states.
	packed, unpacked := uint64(len(file)), uint64(maxUnpackedBytes)
	for _, member := range archive.File {
		if !strings.EqualFold(path.Ext(member.Name), ".kml") {
			continue
		}
		if member.CompressedSize64 > packed || member.UncompressedSize64 > unpacked {
			return true, fmt.Errorf("it unpacks to over %d MB", maxUnpackedBytes>>20)
		}
		packed, unpacked = packed-member.CompressedSize64, unpacked-member.UncompressedSize64
		text, err := member.Open()
		if err != nil {
			return true, unreadableKMZ(err)
		}
		isKML, err := l.readMarkup(withoutBOM(text))
		if text.Close(); isKML && err != nil {
			return true, err
		}
		isLayer = true
	}
	return isLayer, nil
}

func unreadableKMZ(err error) error { return fmt.Errorf("its KMZ cannot be read: %w", err) }
