package whereabouts

import "time"

// EXIF's tags for the directory of the camera's own data, and in it for when the photo was taken.
const (
	tagCamera      = 0x8769
	tagTaken       = 0x9003
	tagTakenOffset = 0x9011
)

// Taken returns when a photo was taken by its camera's clock, as in RFC 3339, or "" if it does not say.
// The offset from UTC is left out if the camera has left it out.
func Taken(file []byte) string {
	if !isPhoto(file) {
		return ""
	}
	for block := range exifBlocks(file) {
		pointers := block.entries(block.order.Uint32(block.bytes[4:]), tagCamera)
		if len(pointers) == 0 {
			continue
		}
		directory := block.order.Uint32(pointers[0].value)
		if taken := block.time(directory, tagTaken, "2006:01:02 15:04:05", "2006-01-02T15:04:05"); taken != "" {
			return taken + block.time(directory, tagTakenOffset, "-07:00", "-07:00")
		}
	}
	return ""
}

// time reads a tag's text in one layout, and gives it in another, or "" if it is blank or missing.
func (e exif) time(directory uint32, tag uint16, from, to string) string {
	for _, found := range e.entries(directory, tag) {
		if text := e.at(e.order.Uint32(found.value), len(from)); text != nil {
			if at, err := time.Parse(from, string(text[:len(from)])); err == nil {
				return at.Format(to)
			}
		}
	}
	return ""
}
