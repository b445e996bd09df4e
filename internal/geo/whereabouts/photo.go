package whereabouts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
)

// EXIF's numbers for tags, and for the types of their values.
const (
	tagOrientation  = 0x0112
	tagGPS          = 0x8825
	tagLatitudeRef  = 1
	tagLatitude     = 2
	tagLongitudeRef = 3
	tagLongitude    = 4
	tagStatus       = 9

	typeRational       = 5
	typeSignedRational = 10
)

// maxTries bounds the blocks of EXIF that are read in a photo, and the GPS directories in each.
const maxTries = 16

var (
	errNoPosition = errors.New("it has no EXIF position")
	errNoFix      = errors.New("its EXIF says that the camera had no fix")
	errDamaged    = errors.New("its EXIF position cannot be read")
)

var (
	byteOrders = map[string]binary.ByteOrder{"II*\x00": binary.LittleEndian, "MM\x00*": binary.BigEndian}
	heifBrands = []string{"ftypheic", "ftypheix", "ftypmif1", "ftypavif"}
)

func isPhoto(file []byte) bool {
	return len(file) >= 12 && (byteOrders[string(file[:4])] != nil || slices.Contains(heifBrands, string(file[4:12])) ||
		slices.Contains([]string{"image/jpeg", "image/png", "image/webp"}, http.DetectContentType(file)))
}

// ofPhoto returns the first position that can be used.
func ofPhoto(file []byte) (item.Place, error) {
	failure := errNoPosition
	for block := range exifBlocks(file) {
		pointers := block.entries(block.order.Uint32(block.bytes[4:]), tagGPS)
		for _, pointer := range pointers[:min(len(pointers), maxTries)] {
			place, err := block.position(block.order.Uint32(pointer.value))
			if err == nil {
				return place, nil
			}
			if failure == errNoPosition {
				failure = err
			}
		}
	}
	return item.Place{}, failure
}

// Orientation returns EXIF's number, from 1 to 8, for how a photo must be turned or mirrored. 1 leaves it as it is.
func Orientation(photo []byte) int {
	for block := range exifBlocks(photo) {
		for _, e := range block.entries(block.order.Uint32(block.bytes[4:]), tagOrientation) {
			if n := block.order.Uint16(e.value); n >= 1 && n <= 8 {
				return int(n)
			}
		}
	}
	return 1
}

// exif is a TIFF header and the rest of the file, into which its offsets point.
type exif struct {
	bytes []byte
	order binary.ByteOrder
}

// exifBlocks looks for TIFF headers, which every kind of photo holds unpacked. So it believes no length that the file states.
func exifBlocks(file []byte) iter.Seq[exif] {
	return func(yield func(exif) bool) {
		const headerBytes = 8
		for tries := 0; len(file) >= headerBytes && tries < maxTries; file = file[1:] {
			if file[0] != 'I' && file[0] != 'M' || file[1] != file[0] {
				continue
			}
			if order := byteOrders[string(file[:4])]; order != nil {
				if tries++; !yield(exif{file, order}) {
					return
				}
			}
		}
	}
}

// entry is one tag of a directory.
type entry struct {
	kind  uint16
	count uint32
	value []byte // 4 bytes: the value if it fits, or else its offset
}

// at returns the bytes from an offset on, or nil if there are too few.
func (e exif) at(offset uint32, atLeast int) []byte {
	if int64(offset)+int64(atLeast) > int64(len(e.bytes)) {
		return nil
	}
	return e.bytes[offset:]
}

// entries returns a directory's entries of one tag. It follows no other, so an odd one does no harm.
func (e exif) entries(directory uint32, tag uint16) (found []entry) {
	const entryBytes = 12
	b := e.at(directory, 2)
	if b == nil {
		return nil
	}
	for count, b := e.order.Uint16(b), b[2:]; count > 0 && len(b) >= entryBytes; count, b = count-1, b[entryBytes:] {
		if e.order.Uint16(b) == tag {
			found = append(found, entry{e.order.Uint16(b[2:]), e.order.Uint32(b[4:]), b[8:entryBytes]})
		}
	}
	return found
}

// letter returns the first letter of a tag's short text, in upper case.
func (e exif) letter(directory uint32, tag uint16) string {
	for _, found := range e.entries(directory, tag) {
		text := found.value
		if found.count > 4 {
			text = e.at(e.order.Uint32(text), 1)
		}
		if len(text) > 0 && bytes.ContainsAny(text[:1], "NSEWAVnsewav") {
			return strings.ToUpper(string(text[:1]))
		}
	}
	return ""
}

func (e exif) position(directory uint32) (item.Place, error) {
	if e.at(directory, 2) == nil {
		return item.Place{}, errDamaged
	}
	lat, latErr := e.angle(directory, tagLatitude, 90)
	lon, lonErr := e.angle(directory, tagLongitude, 180)
	switch {
	case latErr == errNoPosition && lonErr == errNoPosition:
		return item.Place{}, errNoPosition
	case latErr == errDamaged || lonErr == errDamaged:
		return item.Place{}, errDamaged
	case latErr != nil || lonErr != nil || lat == 0 && lon == 0 || e.letter(directory, tagStatus) == "V":
		return item.Place{}, errNoFix
	case math.Abs(lat) > 90 || math.Abs(lon) > 180:
		return item.Place{}, fmt.Errorf("in its EXIF, %w", notOnEarth(lat, lon))
	}
	lat, hasNorth := inHemisphere(lat, e.letter(directory, tagLatitudeRef), "N", "S")
	lon, hasEast := inHemisphere(lon, e.letter(directory, tagLongitudeRef), "E", "W")
	if !hasNorth || !hasEast {
		return item.Place{}, errors.New("its EXIF does not say north or south, or east or west")
	}
	return item.PlaceAt(lat, lon), nil
}

// inHemisphere lets a minus sign stand whatever the letter: some cameras give both, and some never change the letter.
func inHemisphere(degrees float64, letter, positive, negative string) (_ float64, known bool) {
	if degrees < 0 || letter == negative {
		return -math.Abs(degrees), true
	}
	return degrees, letter == positive
}

// angle returns the degrees of the first entry of a tag that has any.
func (e exif) angle(directory uint32, tag uint16, limit float64) (degrees float64, err error) {
	err = errNoPosition
	for _, found := range e.entries(directory, tag) {
		size := 8 * int(min(found.count, 3))
		fractions := e.at(e.order.Uint32(found.value), size)
		if found.count == 0 {
			err = errNoFix
			continue
		}
		if found.kind != typeRational && found.kind != typeSignedRational || fractions == nil {
			err = errDamaged
			continue
		}
		if degrees, err = e.sum(fractions[:size], found.kind == typeSignedRational); degrees > limit {
			degrees, err = e.sum(fractions[:size], true) // it may be a negative number under an unsigned type
		}
		if err == nil {
			break
		}
	}
	return degrees, err
}

// sum adds up degrees, minutes and seconds. A minus sign on any of them holds for all.
func (e exif) sum(fractions []byte, signed bool) (degrees float64, _ error) {
	sign := 1.0
	for unit := 1.0; len(fractions) > 0; unit, fractions = unit/60, fractions[8:] {
		above, below := e.order.Uint32(fractions), e.order.Uint32(fractions[4:])
		part := float64(above) / float64(below)
		if signed {
			part = float64(int32(above)) / float64(int32(below))
		}
		// Cameras fill a blank with zeros or ones, but some also write 0/0 for the minutes or seconds that they do not need.
		unneeded := above == 0 && below == 0 && unit < 1 && (unit < 1.0/60 || degrees != math.Trunc(degrees))
		if unneeded {
			continue
		}
		if below == 0 || above == math.MaxUint32 && (!signed || below == above) {
			return 0, errNoFix
		}
		if degrees += math.Abs(part) * unit; part < 0 {
			sign = -1
		}
	}
	return sign * degrees, nil
}
