package whereabouts

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/bep/imagemeta"

	"example.com/cairn/internal/item"
)

func photoFormat(file []byte) (imagemeta.ImageFormat, bool) {
	switch {
	case bytes.HasPrefix(file, []byte("II*\x00")), bytes.HasPrefix(file, []byte("MM\x00*")):
		return imagemeta.TIFF, true
	case len(file) >= 12 && slices.Contains([]string{"ftypheic", "ftypheix", "ftypmif1", "ftypavif"}, string(file[4:12])):
		return imagemeta.HEIF, true
	}
	format, ok := map[string]imagemeta.ImageFormat{
		"image/jpeg": imagemeta.JPEG, "image/png": imagemeta.PNG, "image/webp": imagemeta.WebP,
	}[http.DetectContentType(file)]
	return format, ok
}

func ofPhoto(file []byte, format imagemeta.ImageFormat) (item.Place, error) {
	tags := map[string]any{}
	_, err := imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(file), ImageFormat: format, Sources: imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return strings.HasSuffix(tag.Namespace, "GPSInfoIFD") },
		HandleTag:       func(tag imagemeta.TagInfo) error { tags[tag.Tag] = tag.Value; return nil },
	})
	lat, hasLat := tags["GPSLatitude"].(float64)
	lon, hasLon := tags["GPSLongitude"].(float64)
	switch {
	case err != nil && !(hasLat && hasLon):
		return item.Place{}, fmt.Errorf("its EXIF cannot be read: %w", err)
	case !hasLat && !hasLon:
		return item.Place{}, nil
	case !hasLat || !hasLon || lat == 0 && lon == 0 || tags["GPSStatus"] == "V":
		return item.Place{}, errors.New("its EXIF says that the camera had no fix")
	}
	north := map[string]float64{"N": 1, "S": -1}[fmt.Sprint(tags["GPSLatitudeRef"])]
	east := map[string]float64{"E": 1, "W": -1}[fmt.Sprint(tags["GPSLongitudeRef"])]
	if north*east == 0 {
		return item.Place{}, errors.New("its EXIF does not say north or south, or east or west")
	}
	return placeAt(north*lat, east*lon)
}
