package whereabouts

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
)

const (
	// maxUnpackedBytes allows for KML that packs 60 to 1, as tables of attributes do.
	maxUnpackedBytes = 16 << 20
	// maxWholeBytes bounds what cannot be read as it is unpacked: an inner archive, or GeoJSON, which takes tens of times its size.
	maxWholeBytes = 2 << 20
	// memberBytes is the least that a member counts, since even an empty one takes buffers and time.
	memberBytes = 4 << 10
	// maxWraps allows for a KMZ in a TAK data package that was packed again.
	maxWraps = 3

	zipMagic, gzipMagic = "PK\x03\x04", "\x1f\x8b"
)

var (
	layerExtensions = []string{".kml", ".kmz", ".gpx", ".cot", ".geojson"}
	// otherExtensions are of members that are layers only if their content says so.
	otherExtensions = []string{".json", ".zip", ".gz"}

	errUnpacksTooFar = fmt.Errorf("it unpacks to over %d MB", maxUnpackedBytes>>20)
)

// unpacking lets one file at a time take many times its size in memory.
var unpacking sync.Mutex

func isPacked(file []byte) bool {
	return bytes.HasPrefix(file, []byte(zipMagic)) || bytes.HasPrefix(file, []byte(gzipMagic))
}

// readPacked takes every layer in an archive, since the first may only link to the others.
func (l *layer) readPacked(file []byte) (isLayer bool, _ error) {
	if l.wraps == maxWraps {
		return false, fmt.Errorf("it is packed over %d times", maxWraps)
	}
	if l.wraps == 0 {
		unpacking.Lock()
		defer unpacking.Unlock()
	}
	l.wraps++
	defer func() { l.wraps-- }()
	if bytes.HasPrefix(file, []byte(zipMagic)) {
		return l.readZip(file)
	}
	return l.readGzip(file)
}

func (l *layer) readZip(file []byte) (isLayer bool, _ error) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return slices.ContainsFunc(layerExtensions, func(e string) bool { return bytes.Contains(file, []byte(e)) }), unreadableZip(err)
	}
	packed := uint64(len(file)) // members may share their packed bytes, so those count too
	for _, member := range archive.File {
		extension := strings.ToLower(path.Ext(member.Name))
		named := slices.Contains(layerExtensions, extension)
		if !named && !slices.Contains(otherExtensions, extension) || strings.HasPrefix(path.Base(member.Name), "._") { // macOS's notes on a file
			continue
		}
		if member.CompressedSize64 > packed {
			return isLayer || named, errUnpacksTooFar
		}
		packed -= member.CompressedSize64
		found, err := l.readMember(member)
		if (found || named) && err != nil {
			return true, err
		}
		if named && !found && extension != ".cot" { // an event need have no position
			l.skip(func() error { return fmt.Errorf("its file %.60q is no map layer", member.Name) })
		}
		isLayer = isLayer || found || named
	}
	return isLayer, nil
}

func (l *layer) readMember(member *zip.File) (isLayer bool, _ error) {
	if !l.mayUnpack(member.UncompressedSize64) { // the reader holds it to the size that it states
		return false, errUnpacksTooFar
	}
	content, err := member.Open()
	if err != nil {
		return false, unreadableZip(err)
	}
	defer content.Close()
	return l.readUnpacked(content)
}

func (l *layer) readGzip(file []byte) (isLayer bool, _ error) {
	content, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return false, err
	}
	// Its end states only the size of its last member. What is cut short shows as that in its layer.
	size, _ := io.Copy(io.Discard, io.LimitReader(content, int64(maxUnpackedBytes-l.unpacked)+1))
	if !l.mayUnpack(uint64(size)) {
		l.unpacked = maxUnpackedBytes // or each further member could take as long
		return false, errUnpacksTooFar
	}
	if err := content.Reset(bytes.NewReader(file)); err != nil {
		return false, err
	}
	return l.readUnpacked(io.LimitReader(content, size))
}

// mayUnpack counts a member against the one limit of the whole file, however deep it lies.
func (l *layer) mayUnpack(size uint64) bool {
	if size = max(size, memberBytes); size > maxUnpackedBytes-l.unpacked {
		return false
	}
	l.unpacked += size
	return true
}

func (l *layer) readUnpacked(content io.Reader) (isLayer bool, _ error) {
	text := bufio.NewReader(content)
	start, _ := text.Peek(text.Size()) // the next read meets any error again
	if start, _ = io.ReadAll(new(layer).asDeclared(bytes.NewReader(start))); isMarkup(start) {
		return l.readMarkup(l.asDeclared(text))
	}
	file, err := io.ReadAll(io.LimitReader(text, maxWholeBytes+1))
	if err != nil {
		return false, unreadableZip(err)
	}
	if len(file) > maxWholeBytes {
		return looksLikeGeoJSON.Match(file), fmt.Errorf("a file in it unpacks to over %d MB", maxWholeBytes>>20)
	}
	return l.read(file)
}

func unreadableZip(err error) error { return fmt.Errorf("its archive or KMZ cannot be read: %w", err) }
